# Admission control for overloaded nodes

**Problem.** 96 workers read overlapping parts of 600 kB from 6 holders behind one `tbf` queue (`record/slow_holder_link_delays_cache_removal.py`).
Almost nothing completed. The target was that half of a link of 12 to 50 kB/s carries payload. *Payload* counts the requested bytes that workers
got from holders' own files, over the link's capacity until the last download ended.

**Where the bytes went.** A capture behind the queue, with the release build of d4e35c2, 100 s each:

| Link, queue | Payload | Connections | The rest |
|---|---|---|---|
| 12 kB/s, 6 kB | 0.5% | 6,131 | SYN-ACKs 38%, bare acknowledgements 36%, ping replies 15%, schedulers 8% |
| 12 kB/s, unbounded | 12% | 1,159 | SYN-ACKs 57%, schedulers 11%, ARP 5%, retransmissions 3% |
| 50 kB/s, 10 kB | 3% | 6,953 | Handshakes 24%, acknowledgements 23%, schedulers 21%, SYN-ACKs 11%, ping replies 6% |

The planner's budgets did not prevent it. A holder sees only its own device's queue, so it reported free capacity. The planner then blamed the receivers, and
assigned more. A queue that is limited in bytes also prefers small packets, so no flight of a handshake fitted into it.

## The signal

| Option | Why not |
|---|---|
| The holder limits its unacknowledged bytes | Receivers that are cut off hold that limit. Each idle holder would pay a slow start. Handshakes and pings are not covered. Not built |
| The delay of the holder's heartbeats | Blind with a separate control network or `fq_codel`, and the evidence waits in the same queue. Not built |
| A low rate per receiver | 96 workers with slow links of their own look the same. Not built |
| Timeouts | A partition looks the same, and its receivers must all find out within 30 s. Not built |
| **An answer after 1.5 s of silence, reported by the receiver** | Chosen. A partition gives none, the report avoids the congested link, and both simulators run that code |

The node's send rate is a floor of the limit, so false evidence costs a fast node nothing.

## What each step gained

Single runs of a debug build on a busy machine, in percent of the link. Steps 1 to 3 had the former detector, with its pings, tests and kernel timeout switched off.

| Step | 12 kB/s, 6 kB | 12 kB/s, unbounded | 50 kB/s, 10 kB |
|---|---|---|---|
| 1. Throttle after late answers; 8 first receivers; pulls of 4 KiB | 7 | 3 | 51 |
| 2. First receivers counted as credits; one late answer throttles all stalled nodes; no second copy | 9 | 33 | 53 |
| 3. 4 first receivers; the rate of only the last 1.5 s; replacements need a slot; no hot stages | 26 | 42 | |
| 4. The new detector; one `Clock` reply in 16; a fixed 1.5 s; a queue of receivers | 20 | 55 | 65 |
| 5. No route through a throttled node | 37 | 54 | |
| 6. The admitted receiver neither tests nor times out; limits grow after 20 s, not 7 | 58, 60 | 61 | 71 |
| Final | 59, 60 | 54 to 60 in six runs | 69, 71 |

At 12 kB/s the rest is now traffic to the schedulers (28%, of which heartbeats are 17%), headers and proofs (7%) and handshakes (2%). There are 40 to 60 connections.
Halving the heartbeats would gain 9 points, but takes a second from the margin of the detector.

## Wrong guesses

- **"A reactive limit is enough."** Within 1.5 s the planner had given each holder 40 receivers, through replacements that were exempt, and through a rate that it remembered
  from before the link became slow. The evidence then waited behind their handshakes. Hence the start with 4 receivers.
- **"No late answer means room for more."** With a short queue, a connection in exponential back-off gives no answer at all. Limits doubled every 6 s up to 8, and evictions then
  discarded partial TLS records: responses were 48% of the link, payload 26%.
- **"The admitted receiver can use the normal detector."** After 8 s of silence it pinged, and fetched a list and a test on further connections. That was a third of the responses.
- **Stages looked useful,** since the other nodes behind the link were idle. Their sessions raised the traffic to the schedulers to 53%.
- **Rotating only credentials** left the choice within one to the planner's samples. In a test, 8 of 30 receivers got no slot in 33 turns. The queue now has receivers.
- **A throttle ended with its node's session,** which a queue of 6 s ends. All workers then pulled directly, and each stampede added a minute of handshakes. The simulator found it at
  6 kB/s: 14 of 150 seeds stalled. Gates now outlast sessions, and receivers take turns without an assignment. Progress through a relay was no evidence for ending that (13 of 150); a cell
  that nobody else has is (0 or 1 of 150).
- **One list of lost cells made every worker fetch the absences of every holder,** when those had only yet to attach. It now takes two lists.
- **The end of an outage of 3 s is a late answer too.** An idle throttled node then counted as unresponsive: 18 of 3,000 seeds with streams had a false report. A prompt response now
  cancels a late answer, and a throttle without waiters ends.

## Cost where nothing is overloaded

The link model at scale `small`, makespan over the floor, before and after. A tiny change of any input moves one seed by about 0.05.

| Workload, 3 seeds each | Before | After |
|---|---|---|
| `mixed`, `hotspot`, `basins`, `disjoint` | 1.05, 1.11, 1.05, 1.03 | 1.06, 1.11, 1.05, 1.03 |
| `weak-uplink`, `staggered`, `spread-hotspot` | 1.14, 1.02, 1.03 | 1.14, 1.02, 1.03 |
| `failover`, `all-kills` | 1.17, 1.73 | 1.17, 1.73 |
| `small-requests`, and their p99 wait | 1.05, 0.15 s | 1.06, 0.17 s |

No seed differed by more than 0.02. On 16 seeds each of `mixed`, `hotspot` and the family, 4 and 8 first receivers had the medians of the former code: 1.05, 1.11 or 1.12, and 1.15.
On the family's seeds 901 to 930, the median (1.12) and the p90 (1.89) are unchanged. Seed 916 went from 2.92 to 3.34. It throttles no node and has the same result with 1,000 first receivers,
so the cause is another change. The first guess, the new detector, was wrong: bisection finds 153d763, which adds the workers' `Download` reports and their timer. The planner
ignores those reports, so they only shift the times of other events. If the model drops them and keeps the timer, the result is 3.83, and the mean wait changes by under 2% in all three runs.
This seed is therefore sensitive to timing. Why its last worker is that sensitive has not been traced.

Beside 8 bulk TCP flows on a holder's link of 100 Mbit/s, 16 workers got 37.7 Mbit/s in 3 of 3 runs of d4e35c2, and 37.6 in 2 of 2 with 64 first receivers. With 4 they got 36.4 to 37.7 in
4 of 7 runs, 34.6 in one and 27.5 in two. I did not find the cause. A throttle would lower the number of connections, and so their share.

## Simulator runs

[False reports of streams](simulator-false-reports.md) has the traces and later runs.

| Scenario | New seeds | Violations |
|---|---|---|
| Faults, final code | 50,000 | 0 |
| Streams, final code | 50,000 | 6 false reports, of which 5 were traced. 4 have no throttle. In 61,025,476 the receivers of a detached node only ping it or pull parts of cells, which the leader does not learn |
| Each of the 7 overload scenarios, before the last change of detached gates | 1,000 | 0 |
| Faults and streams, during development | 30,000 and 50,000 each | 6, all with a throttle after an outage. Each led to a rule above, or passes since |

## Limits

- At 4 kB/s, 4% of the simulator's seeds still stall for 120 s, and 0.5% at 6 kB/s. The holders' own handshakes take up to 6 s there, so workers pull directly before any node has attached,
  or stages of idle nodes fill the link with their sessions.
- Slow ping replies are not reported, so a flood of pings alone starts no throttle.
- With an unbounded queue at 12 kB/s, the first windows delay a holder's packets by up to 10 s, and a handshake needs three round trips. In 3 of 7 runs one holder was silent for 20 s, and was reported temporarily.
- A receiver that is cut off from a throttled node learns of it after the throttle.
- After false evidence, receivers that each take less than 22 kB/s regain their number by one doubling per 20 s.

## An election on a slow link

`election_collapses_slow_holder_link.py` failed in one of two runs of the whole suite. In 12 concurrent runs each of 1bbf4d9 and 42f2d55, it failed twice with both, with 43 to 48% payload.
Four runs of each had temporary reports by 6 to 45 workers, and every run below 50% was among them. It passes with the changes for [long queues](long-queues.md).

## An unbounded queue

`slow_holder_link_delays_cache_removal.py` passed in both runs of the whole suite, but 3 of 10 concurrent runs of 42f2d55 failed, with 40 to 43% payload. Seven had temporary reports
by 70 to 96 workers, and in one, two workers did not complete. With 1bbf4d9, 3 of the 7 runs that ended within 175 s failed, and in two of them, 8 and 95 workers exited with a false status 3. [Long queues](long-queues.md) has the trace and the fix.
