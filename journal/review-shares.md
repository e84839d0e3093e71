# Review of jobs, sites and stages on workers

## What broke

| Finding | Evidence | Change |
|---|---|---|
| Jobs that each end within their credit starved an older job of the same credential, because they never advanced the virtual time | Beside 9 clients with a new job name per request, the old job got 1 of 10,000 responses in place of 1,000 | A flow's charges advance the virtual time until it has caught up |
| A resumed worker announced what remained of its report from before the pause, while the bytes arrived | `paused_worker_confirms_stale_absence.py` under load, and now a scenario test | For 8 s after a pause, a report that only shrinks is announced only if it ends or is confirmed |

Advancing the virtual time with every charge was tried first. It gave 11% and 9% to two equal jobs with entries of different sizes.

## What held

Twelve workers in three jobs with irregular selections, one throttled holder, and over 90% of the bytes relayed. One run each, in seconds after the fault:

| Fault | First report | Outcome |
|---|---|---|
| The holder is killed, or paused | 19.2 to 20.4 | Status 3 within 21 |
| Its file is deleted, or damaged in 24 places | 12.6 to 15.5 | Status 3 within 24 |
| The version is removed | None | Status 2 at once |
| One worker is cut off from all others | None | All complete within 15 |
| Two are cut off from the holder, and there is an idle node | None | All complete within 17 |
| The same without that node | 19.5 and 19.9 | Those two still wait after 90; the others complete |

- Direct reads of a near holder that is killed, paused, or has a deleted or damaged file go to the far one. The slowest took 0.21 s.
- The credentials of commit d4e35c2 work, with weight 1.
- The leader uses only the hash of a job name, so it reaches neither the status nor the page. Control characters are refused.
- By reading: each change of the send queue's first entry wakes its connection, tests bypass both queues, and the state of a job ends with its last entry.

## Mutations

| Removed | Detected |
|---|---|
| The owner from the connection's credential; nearest holders first; remote demand; the short part of a job | Yes, each by its own test |
| Tests pass all shares in the send queue | Only since that test's pulls have the share of its test pull |
| All conditions of `is_union_stage_working` but the first | **No:** 12.0 s in place of 11.8 s, with a limit of 18 s. They may be redundant |

## What remains

- A client looks up holders again only when a read fails at all of them. After its near holder restarted on another port, all 80 further reads went to the far one.
- Workers stage nothing for a worker that is cut off from the holder.
- `concurrent_streams_exceed_hard_descriptor_limit.py` failed once with a debug build at a load average of 130. A release build peaked below 370 of 1,024 descriptors, only 5
  of them for runtimes. The suspected cause is that stalled connections, and the 128 inbound connections of each request, have no limit per process.
