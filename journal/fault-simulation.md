# The fault simulation

## What to model

The choice was between running the real drivers on a simulated runtime and running only the state
machines with small models of their drivers. The first would cover more code, but needs a deterministic
openraft, TLS and file system, and would hash and encrypt every byte. The second was built. A run has
about 2,800 events, and 50,000 seeds took 33 to 40 s on 8 threads.

The seed count mattered. The first 1,000 seeds found one of the seven bugs below, and the rarest needed
over 100,000.

## Bugs found in the product

All seven were in the worker's state machine, and its unit tests passed. Seeds refer to the generator
of that time.

| Checker | Seeds of the first 20,000 | Cause | Fix |
|---|---|---|---|
| `NoFalseUnavailability` | 18 | The evidence for a holder was old, since there had been no leader. One failed proof then reported all its ranges at once | A holder must have been failing for 4 s |
| `BoundedSilence` | 2 | A source status that a partition or a paused leader had delayed counted as evidence from the time of its arrival | A status is dated at most one interval after the previous one |
| `Liveness` | 1 | Resuming a strided selection marked gaps as unverified that no verification step covered. With some ranges unavailable, the worker never exited | Only gaps next to a resumed leaf are absorbed |
| `NoFalseUnavailability` | None; seed 45,405 | A holder with restored files kept its old denials for the segments that a slow download had not reached | Serving one denied range clears all its denials |
| `BoundedSilence` | None; seed 111,849 | A replica that the worker heard of late counted as evidence for 20 s, although it was dead by then | A new holder brings no evidence |
| `BoundedSilence` | None; seed 116,365 | The leader named a relay that had only other bytes of the cell, and then failed. Its claim postponed the report by 20 s | Such a claim lasts 8 s |
| `BoundedSilence` | None; seed 55,461 | After the only holder died, a live leader kept naming such relays for over 30 s | Without deliveries, a claim delays only the exit, not the report |

It also caught a regression within minutes. A change made a holder's denial count only once the holder
repeats it. Two replicas that had both lost a range were asked again at the same moment, the leaves
went to the first, and the second never confirmed, so the request hung (`Liveness`, 13 of 30,000 seeds).
The 300 seeds of the test suite miss a bug that rare: run 30,000 after any change to the worker.

The counters matter too. When the planner began to use cut-through only for large assignments, the
deferred pulls in 200,000 seeds fell from 1.2 million to 224, and nothing checked that path any more.
Half of the simulated leaders now have settings that favor it.

## False alarms

`Integrity` fired twice because of the model: a rolled-back disk kept the corruption marks of leaves
that it no longer had. The model now clears a mark when the leaf is written again, and the checker looks
only at held leaves.

`BoundedSilence` fired on seed 79,381. The range had been reported in time, but 44 s into the outage
the leader named a relay that had finished other bytes of the same cell, and the worker withdrew the
report in order to try it. That is intended. The checker required an uninterrupted report; it now allows
a withdrawal of 5 s after a report. The deadline of the first report is unchanged.

## Checkers that the promises do not name

The five promises can be kept by reporting everything as unavailable, or by never finishing. That is
why there are also `NoFalseUnavailability` and `Liveness`, which found three of the seven bugs.

## Overload

In the model, events and handshakes were free and a downlink had no limit, so 100,000 clean seeds said nothing about the
collapses on real machines. Each connection now starts with a handshake, and an event passes through the queues of the
limited resources on its path. The scenarios have 32 to 96 workers, healthy holders, and no other fault.

Seeds 0 to 199 of each scenario, with the worker and the leader of 76973b8. A run stops at its first violation.

| Scenario | A request ends as unavailable | No progress for 120 s |
|---|---|---|
| `holder-cpu` | 92 | 0 |
| `worker-cpu` | 66 | 0 |
| `scheduler-cpu` | 0 | 0 |
| `shared-cpu` | 5 | 13 |
| `holder-disk` | 0 | 0 |
| `holder-link` | 173 | 0 |
| `worker-link` | 160 | 0 |

- With slowdowns of 10 to 60, `shared-cpu` passed all of 48 seeds, so its range was doubled.
- `holder-disk` does not reproduce the false `corrupt` of a real hard disk. With seeks of up to 1 s, 2 of 48 seeds made no
  progress for 120 s, but one strided pull can take that long at such a disk, so the limit is 0.4 s.
- The queues are first-in, first-out and unbounded. A real link drops packets and shares its rate, so the model delays
  small messages more than a real link does, and never loses one.
- The random faults still run without limits. With handshakes, 30,000 of their seeds had no violation.

## Caches of a removed version

The checker `CacheRemoval` at first missed its injected bug in all 300 seeds: removals are rare, and probably precede most fills.
Tripling their weight did not help. Every run that ends with a cached line now removes the version.

It then fired on four seeds, because of the model. A line that was filled again between the removal and the next report was no
difference of the two sets, so the leader never heard of it. The product keeps a set of changed lines; the model now announces such a line too.

## The new detector

| Commit | Seeds | Result |
|---|---|---|
| ca344ba | The five that had failed on 8182179 | 83,886 and 75,805 passed. In 49,295 and 87,450, the pull that would withdraw a report waited in the holder's queue. In 82,682, a failed proof marked an intact leaf of the same block. Addressed in ca4baf8 and fdab403 |
| a0d1c72 | 100,000 from 1,000,000 | `BoundedSilence`: 1,074,958 and 1,080,786. Not diagnosed; each has a lost holder, a leader fault and a partition |
| a0d1c72 | The same with `--streams` | `BoundedSilence`: 1,071,070 and 1,094,629, likewise |
| a0d1c72 | 200 of `holder-link` | `Liveness`: 1,000,072 and 1,000,092. In seed 151 of ca344ba, the link carried only responses to pulls that were up to 190 s old, which added no leaf. The model's unbounded queue contributes |
| a0d1c72 | 200 of `scheduler-cpu` | `Liveness`: 1,000,066 and 1,000,165. In the latter, sessions keep closing and attaching again, while the leader's notices probably keep the workers from pulling directly |
