# A false status 3 behind an unbounded queue

**Problem.** In `record/slow_holder_link_delays_cache_removal.py`, 96 workers read from 6 holders behind one link of 12 kB/s whose queue drops nothing.
At 8dccc11, 1 of 7 concurrent runs had 5 workers with status 3, and 5 others had temporary reports. The trace is a capture on both sides of the queue, and a log of each gate.

## The trace

| Time | Event |
|---|---|
| 0 s | The gates are open, not starting: one receiver had used them until 2.8 s earlier. A holder gets up to 22 receivers in place of 4. Whether that pause exceeded 3 s was the intermittence |
| 0.3 s | The few handshakes that precede the first response are fast. Each is followed by 16 KiB, and by spurious retransmissions, since its measured round trip is under 1 ms. The queue is 6 s |
| 2 to 4 s | The first late answer throttles only the gates without credits. Completions that took 2 s had given one gate 16 |
| 5 s | Workers without an assignment ping the other holders. A connection costs the link up to ten SYN-ACKs, because both ends repeat theirs. The queue grows to 27 s |
| 8 to 30 s | `TCP_USER_TIMEOUT` ends the heartbeat connections at both ends. A new one fails after 8 s too. **No heartbeat is sent for 50 s, although the link delivers every packet** |
| 54 s | The leases have expired, and workers exit with 3 |

## Changes

| Change | Evidence of its own |
|---|---|
| A heartbeat connection has no kernel timeout. It is replaced only once a new one has succeeded | `record/long_queue_expires_lease.py`, with a constant queue of 12 s: status 3 at 36 s before, status 4 after |
| A start follows any time with fewer than 4 receivers, and only a completion within 1.5 s gives credits | In the two traced runs that still failed, 7 and 9 connections in the first 3 s, in place of over 60 |
| An accepted TCP connection counts as a late answer | It comes one round trip before the handshake's. Not measured alone |
| A slow receiver starts a new holder with one pull of 4 KiB | Together with the limit on pings below: 7 of 10 runs passed before, and 10 of 10 after. The longest queue was still 11.5 s |
| A holder skips every other heartbeat while the last is unacknowledged | Payload rose from 52 to 60% to 62 to 65%, in 10 runs each |

## Wrong guesses

- **"The gates are enough."** With the first three changes, 7 of 10 runs passed. Seven first windows still made a queue of 11 s, which ended the holders' sessions.
- **"A queued worker can ping a suspect holder every 6 s."** That was meant to remove [false reports](simulator-false-reports.md). A worker that suspected a holder also kept its
  own probing under a throttle. Two of those 10 runs collapsed: in the traced one the queue grew to 426 s, 78% of it SYN-ACKs, and all 96 workers exited with 3. Waiters now share one ping per second,
  and a suspicion that outlasts a throttle sends nothing.
- **A start of 4.5 s** would precede more late answers. Five tests of routes failed with it, probably because a stage without a slot is stopped after 3 s.

## A pause of all schedulers

With a pause of 14 s, 92 and 95 workers exited with 3 in two runs of 8dccc11. The changes above did not help: all 3 runs collapsed. After 8 s every worker dropped its list of throttled nodes, and opened
6 connections and 6 pings. The list now outlasts the leader, and each worker takes a random position in a schedule that doubles the receivers every 10 s.

The first version passed 8 of 10 runs. It drew the position from a node's waiters, which omit the workers that relays serve, so about 75 started at once. In the other run, the new leader
did not adopt the throttle, probably because starved workers withheld it together with their own late answers.

The cost: a queued worker of a leader with 6,000 receivers can wait 133 s without that leader, also if the throttle was false. Meanwhile it does not notice a lost file of that node.

## Runs

Ten concurrent runs each, on a busy machine.

| Script | Passed | Payload | Runs with a temporary report |
|---|---|---|---|
| `slow_holder_link_delays_cache_removal.py` | 10 | 61 to 65% | 0 |
| `probes_fill_slow_holder_link.py` | 10 | 56 to 60% | 0 |
| `election_collapses_slow_holder_link.py` | 10 | 68 to 72% | 0 |
| `scheduler_pause_collapses_slow_holder_link.py` | 9 | 55 to 60%, and once 24% | 4 |

No worker exited with 3. The run with 24% had a queue of 44 s, and no capture. `status_names_paused_holder_late.py` passed 10 of 10 too: a session was checked
only every 6 s, so it lasted 12 s if a heartbeat had followed its last message.

## Longer pauses

Captures behind the queue of the same workload, at 4cb6b50. A pause of 60 s gave a queue of 53 s and 24% payload in both runs. **One of 120 s gave a queue of 232 s, and 19 workers
exited with a false status 3.** Up to 90% of the link was SYN-ACKs. There were three causes.

| Cause | Change |
|---|---|
| Without replicas, each worker pinged every 6 s, and admitted itself on a fixed schedule. A connection that waits for 5 s costs ten SYN-ACKs, so the load rose with the queue | Both periods are at least 16 round trips of the worker's last answered ping. Only a recent ping permits the short period. Silence slows nothing, or a partitioned holder would keep the pings from a healthy one |
| A resumed leader counted its own pause as the holders' silence, and told the workers so just before it lost its term. Workers pass on no throttle of an unresponsive node, so the next leader had none, and 8 s later all 96 connected. That was the untraced run with 24% | The gates skip a pause of the leader. A worker also passes on the throttle of an unresponsive node that has answered it |
| The first version counted the backoff from the answered ping. Behind a queue of 45 s it had nearly ended when the reply came, and 15 further pings followed before the next one | It counts from the last ping that was sent |

With the first change alone, two pauses of 120 s had queues of 8 and 10 s, and 57 and 62% payload. But 3 of 7 pauses of 14 s failed, one with 7% payload and three exits with 3.
A log of each worker's reasons for a suspicion showed the second cause in a failed run. The last two changes were measured only together:

| Pause | Passed | Payload | Longest queue | Runs with temporary reports |
|---|---|---|---|---|
| 14 s | 7 of 7 | 55 to 61% | 4 to 10 s | 2, both from a suspicion that preceded the pause |
| 120 s | 3 of 3 | 57 to 62% | 8 to 9 s | All |

Those two suspicions probably concerned a node that had lost its session. Its admitted receivers pull without an assignment, and did not tell the leader of its answers. They do now; the gain was not measured.

**A slow process is no queue.** The first version took a ping's whole round trip for its signal. In a run of the chaos checker, a holder that was short of CPU time answered after 8 s while all schedulers
were down. Its workers then sent nothing, and reported it 16 s after it had recovered. The signal is now twice the shorter of the ping's two round trips, the TCP handshake and the exchange.
A queue delays both, a slow process only the second, and a partition that ends only one. After real congestion, a worker without any replica can still wait up to 210 s for its next ping.

**Temporary reports remain in a long pause.** With no replica, each of 96 workers would need a reply of each of 6 holders within 20 s. At 290 bytes for a ping, that is 70% of the link
before any retransmission. A ping over UDP would cost a third of that and have no SYN-ACKs, but passes no TCP tunnel. Not tried.

## A lost file without a leader

A queued worker learned of lost files from the leader's lost cells alone. In `queued_workers_miss_deleted_file_without_leader.py`, 31 of 32 readers had no report after 35 s.
A fetch of the list by every waiter costs a handshake each, whenever a node has any fault. The replicas already forward lists to workers that are cut off, so a queued worker without a leader
now asks them when the revision changes. If none answers, it pings anyway, and fetches the list itself after a prompt reply. All 32 report within 22.1 s in two runs.

The replicas first forwarded at most 1,024 runs, since heartbeats wait behind a list. That is little: a list also has the segments that its node has never held. A holder now sends
up to 65,536 runs in chunks of 4 KiB, each once the previous one has arrived. That script with `ABSENT_RUN_COUNT`, on a machine with a load average above 100:

| Runs | One message, limited to 1,024 runs | Chunks |
|---|---|---|
| 3,000 | 30 of 32 readers had no report after 35 s (one run) | All reported within 22.7 s (seven runs) |
| 12,000 | Most had no report (six runs) | All within 25.4 s in four runs of seven. In the others most had none |

In those three runs, and in two of the six before the change, workers suspected the healthy holder even before the leader failed. The likely cause, which was not traced, is that each
worker with a slot fetches the whole list of 24 kB over the slow link. A request for only its own segments would avoid that, but a process shares one list among its readers.

A coarser list of constant size was rejected. With interleaved holdings it covers intact segments, which would then be reported.

## Cost

The link model at scale `small`, 8 workloads with 2 seeds each, against 8dccc11: the makespan changes by -0.9 to +3.6%, and by +0.7% on average. That includes seven unrelated commits.

## What remains

- Unthrottled pings have no backoff before their first reply, because a report must be withdrawn within 10 s. 96 workers and 6 holders offer 25 kB/s or more. If nothing has throttled the holders,
  an unbounded queue can grow until heartbeats are 20 s apart. An untried fix: the replicas know each heartbeat's delay, so workers could space their pings by it.
- `cep-core/src/monitor` has about 1,050 lines without its tests, its module file and the adapter for block lists, and 9 durations. The limit is 900 lines.
  Each remaining rule has a test, so meeting it means dropping rules. Successors at an address, withdrawals of queued holders, shared trust, the credit of a replaced watcher and refusals
  beside a truncated list have about 20 lines each, so all five would not suffice, and each prevents a false or late report.
- A holder cannot open a connection to a replica while its round trip exceeds 8 s.
