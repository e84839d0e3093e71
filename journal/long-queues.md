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
| A start follows any time with fewer than 4 receivers, and only a completion within 1.5 s gives credits | At most 11 connections in the first 3 s in the two traced runs that failed, in place of 70 |
| An accepted TCP connection counts as a late answer | It comes one round trip before the handshake's. Not measured alone |
| A slow receiver starts a new holder with one pull of 4 KiB | Together with the limit on pings below: 7 of 10 runs passed before, and 10 of 10 after. The longest queue was still 11.5 s |
| A holder skips every other heartbeat while the last is unacknowledged | Heartbeats were 17% of the link. See the runs below |

## Wrong guesses

- **"The gates are enough."** With the first three changes, 7 of 10 runs passed. Seven first windows still made a queue of 11 s, which ended the holders' sessions.
- **"A queued worker can ping a suspect holder every 6 s."** That was meant to remove [false reports](simulator-false-reports.md). A worker that suspected a holder also kept its
  own probing under a throttle. Two of those 10 runs collapsed: in the traced one the queue grew to 426 s, 78% of it SYN-ACKs, and all 96 workers exited with 3. Waiters now share one ping per second,
  and a suspicion that outlasts a throttle sends nothing.
- **A start of 4.5 s** would precede more late answers. Five tests of routes failed with it, probably because a stage without a slot is stopped after 3 s.

## Cost

The link model at scale `small`, 8 workloads with 2 seeds each, against 8dccc11: the makespan changes by -0.9 to +3.6%, and by +0.7% on average. That includes seven unrelated commits.

## What remains

- Unthrottled pings have no backoff before their first reply, because a report must be withdrawn within 10 s. 96 workers and 6 holders offer 25 kB/s or more. If the leader is absent for more than 8 s, nothing
  throttles them, and an unbounded queue can grow until heartbeats are 20 s apart. An untried fix: the replicas know each heartbeat's delay, so workers could space their pings by it.
- A holder cannot open a connection to a replica while its round trip exceeds 8 s.
