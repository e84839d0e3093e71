# The black-box checker

## Problem

The five promises must hold under every fault, and the authors' own tests share the authors'
assumptions. The checker was written from the promises and the command line alone, before the
product first ran. It has to judge local clusters and real machines alike.

## Design

- **Injection, recording and judging are separate.** A fault is recorded with its *effect*: what it
  entitles the product to do. The judge reads only effects, so faults may overlap at random, and no
  scenario needs its own expected result. Scripted scenarios, one at a time, would give about two
  faults per minute, because an outage must last 30 s. Concurrent loops give 70 per minute and cluster.
- **On real machines the launchers observe the faults**, by UDP heartbeats and by their own restarts.
  The alternative, importing the log of whatever injects them, would tie the repository to one tool.
- **Small requests that exit at once** are the probe for lost log entries. A running worker registers
  again with each new leader, which would hide the loss.
- **Interface counters** check the worker's own claim about resumed bytes. The allowance was fixed
  before the first run. The highest use of it has been 95%.
- Blocked reads use fanotify permission events, clock jumps libfaketime, and full disks a small tmpfs.

## Can it fail?

The first 8,600 faults showed no violation, which could also have meant a blind checker. So seven
defects were put into a copy of the product. Each was detected in one run of at most 100 s.

| Defect | Violations of the matching promise |
|---|---|
| Proofs are not verified | 60 wrong outputs |
| The journal is ignored on resume | 32 resends, by the worker's count and by the interface's |
| A restarted replica votes at once | 5 acknowledged requests lost |
| Unavailability after 32 s | 12 late reports |
| Unavailability without a failed probe | 49 false reports |
| No `fsync` of payload and journal (real power loss) | 16 wrong outputs, 15 resends |
| No `fsync` of the Raft log (real power loss, in the same run) | 205 violations of durable requests |

## What it found

| Finding | How | Fix |
|---|---|---|
| A worker printed `acknowledged`, lost power within 0.4 s, and came back under a new request ID | Real power loss, 2 of 1,920 requests. No local kill can show it | The request file and its directories are synced before the acknowledgement is reported |
| A report after 30.1 s: all schedulers down, and a holder that had lost its state. The 20 s ran from the first direct pull | 1 in 4,063 faults. Earlier runs had maxima of 25.5, 27.2 and 29.5 s, so printing the maximum gave warning | A denial is reported sooner than silence |
| A range was reported as corrupt 15 s after its holder had been repaired. The retry waited behind the worker's backlog | Only after requests longer than 30 s were added to the load | A denial must be repeated, and retries go first |
| A permanent outage: a replica lost its identity file, kept its snapshot, won an election and never served | Only with both damage to single files and continual compaction; then in 4 of 16 clusters | The identity is restored from the snapshot |
| A request at 95% received nothing for 32 s, without any fault | 100 machines. Its last bytes had a demand of one, on a holder without slack | None in particular; see below |
| A report of 32 kB after 32.9 s, from a holder whose reads blocked; its other ranges after 26 s | The final run: 1 of 583 reports. Seeds 11 and 12, on earlier commits, had been clean over 5,606 faults | Open. A relay claim postpones a report for 25 s after the last relayed byte of the segment, which would fit |
| A Python read failed after 40.7 s: holder paused, leader killed at 8 s, all schedulers down from 13.6 s | The same run | Open, and not diagnosed |

## Mistakes and limits

- The first load had only requests of about 5 s. That left "the holder is lost while its ranges are
  still queued" untested, although the list of faults looked complete.
- One run died because another benchmark exhausted the machine's process IDs. It proves nothing.
- The limit of 30 s without progress is stricter than the promise: a request that waits in the queue
  of a reachable holder prints progress lines and breaks no promise. The check was kept, since such
  a stall is worth knowing about. It fires when machines are overloaded (`real-machines.md`).
- A relay is not counted as a reachable source when a report is judged, because from outside it is
  not known what a relay holds.
- Staging is covered only thinly: 12 workers cause at most two stages at a time.
- Not covered: `--allow-partial`, `cep rm`, replacing a replica, the operator override, and a full
  disk on a scheduler or a holder.
