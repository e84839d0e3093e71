# Making "unavailable" a fact

## Problem

The detector of `failure-detector.md` had doubled in one round: 1,678 lines of decision code with 11 durations, and a
`Holder` of 39 fields. It inferred status 3 from timeouts less 13 exceptions for congestion, and congestion has no finite
list of symptoms: 96 of 96 workers behind a link of 12 kB/s exited with 3 for running holders. One timestamp meant "runs",
"small packets pass" and "data passes", and three statements moved it backward. Its probes were ordinary pulls, so they
blocked transfers and were blocked by them. It belonged to one request, so direct reads and copies had rules of their own.

## Choice

The contract changed first: a report is a suspicion with a deadline, and status 3 is a fact without one. Then no
congestion signal is needed. `docs/architecture.md` has the ten invariants.

| Part | Scope | Holds |
|---|---|---|
| `HolderMonitor` | One per process | Each holder's oldest unanswered attempt, its lease and its lists of absences |
| `AvailabilityWatch` | One per reader | Since when each missing range is unsupported |
| `LeaderView` | One per scheduled request | Whether a leader plans, and has named all holders |

The monitor has no timer. Watches ask it for evidence, and it limits the rate per holder. So an idle client sends
nothing, and 128 readers of one holder cause one ping. A test is described by the monitor and verified by the pool, so the
worker has no code for it. The worker takes the monitor's lock once per 400 ms.

`cep-core/src/monitor` has 895 lines without tests and the adapter for plain block lists, and 9 durations, of which one is
a sum. The leader's part adds 122 lines, and the clock with its one duration 41.

## Where the first design was wrong

The first design had not been tested. The worker's scenarios, the simulator and the fault scripts changed it as follows.

| Design | Built | Why |
|---|---|---|
| After a failure, only a verified block counts | Bytes that arrive 2 s or more after their request count too | A holder that answered everything after 15 s was reported. And after a restart, 43 tests of 8 KiB queued for 6 s on a link of 33 kB/s, so the withdrawal took over 10 s (seed 2,111,689). A dropped response would hold up later bytes, so late bytes show slowness |
| A holder supports a range only once its list is loaded | The range's clock continues if a holder returns and lists it within 8 s | The list costs a second round trip, which reported the holder that was 15 s late. It also missed a blocked disk, which the list shows only 5 s after the first read |
| The test interval doubles up to 60 s | 5 s, but a test needs a prompt ping, and a slow path has one ping at a time | The withdrawal must stay within 10 s. A fixed interval alone collapsed `holder-link`: any reply caused a test of 8 KiB, and seed 4 made no progress for 120 s. The round trip is a backoff that ends with the congestion |
| A lease must have expired at every answering replica | At one, and no replica may have a renewal that is less than 20 s old | A replica that had been paused for 44 s renewed the lease of a dead holder from the heartbeats in its socket (seed 5,667). Each restart would likewise have postponed status 3 by 20 s. A replica without evidence now abstains |
| Workers list all heard nodes in each query | Only those that a replica calls late, and at once if the lease there is 12 s old | Healthy clusters then send none and take no write lock. With the regular interval of 3 s, a byte at 19 s came too late |
| After 6 s without an acknowledgement, the other holders get a ping, which starts their 20 s | 5 s, and their time counts from the unacknowledged segment | An idle stream pings every 8 s, so the report came after 33 s |
| Only a path timeout reveals a partition | A connection that is evicted with an unanswered pull causes a ping too | With 300 holders and 64 connections, each was closed after 2.8 s. The report grew by 64 holders at a time, and was incomplete after 37 s. Now it is complete after 24 s |
| A partition counts from the first pull | A worker without any assignment pings up to 8 holders after 5 s, like one that relays serve | The leader gave 96 workers their first assignment of a silent holder in turns, the last after 9.9 s, which then reported after 30.1 s |
| Blocked files need no worker | The other holders of a blocked range are tested | Holders do not know of each other, so 16 replicas on one file system would block one after another |
| A pull names its node, which removes the aliases | A node that answers a ping at a holder's address counts as a holder of its ranges, once its list is loaded. It confirms nothing | The chaos checker found a holder that had published its files again under a new ID, just before all schedulers failed. A stream reported the bytes that it served |
| The list replaces all negative replies | Final replies complete a list that is truncated | A list ends after 262,144 runs |

## Options that were not built

| Option | Why not |
|---|---|
| A worker's statement also prevents suspicion at other workers | It has no reliable date. A worker that reads old bytes after a pause would withdraw everybody's report of a dead holder |
| A holder must pass a test after it has removed an entry from its list | Each test of a slow disk would block again, so its ranges would stay reported while they arrive |
| A `resumed` event in place of `acknowledged` for a rerun without a leader | Programs wait for the documented line. Only a rerun that a leader has not accepted omits it |

## Wrong guesses

- An event for each change of `confirmed` looked harmless. After a pause of 30 s the evidence was too old, so the worker
  repeated, as unconfirmed, the report of a file that had long been back. Only a new confirmation is announced now.
- A ping's round trip included the pauses of its sender, which would have spaced the next pings by as much.
- A refused rerun still printed `acknowledged`, because a session reports a refusal only after it has lasted for some time.
- A list was fetched at each change, up to every 400 ms. With 75,000 deleted files, that and the binary searches of
  `RangeSet` cost the worker 19 s of CPU time and the node 43 s, and the report took 31.5 s. With an interval of 2 s and linear
  merges they take 7 s and 27 s, and the report 21.3 s. These are single runs of a debug build on a busy machine, and the two
  changes were not measured separately.

## Limits

- A holder that passes a test between two faults has ended the first. `review-detector.md` has the later changes and limits.
- Bytes that a kernel delivers after its process has stopped count as an answer (seed 10,131 with streams).
- A holder of which nothing arrives anywhere for 20 s is lost, even if it runs. At 6 kB/s and without admission control, the
  handshakes of 80 workers did that (seed 5,000,146).
