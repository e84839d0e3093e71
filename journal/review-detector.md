# Review of the failure detector, the leases and admission control

The reviewer wrote none of that code. All times are single runs of a debug build on a busy machine.

## Promises

| | Promise | Source |
|---|---|---|
| P1 | A range without a reachable holder is reported within 30 s, also to a queued worker | The brief, `guarantees.md` |
| P2 | A report is withdrawn within 10 s of a holder's return | `guarantees.md` |
| P3 | Status 3 needs an expired lease or the holder's own word, and follows that within seconds. A holder that delivers a byte to anyone keeps its lease | `architecture.md` |
| P4 | Any other report ends with status 4 or `RetryError`, and lists the ranges | `cli.md` |
| P5 | No healthy file is reported because another is blocked or lost | `architecture.md` |
| P6 | No request starves or is silent for 30 s | The brief |
| P7 | A slow link keeps carrying payload, also without a leader | `scheduling.md` |

## The record

*Throttled* means 24 or 64 workers with disjoint ranges, and one holder behind 30 kB/s.

| Client | Events | Result |
|---|---|---|
| `cep get` | A crash; then a restart of the leader, or of all replicas after 15 s | Reported at 20 s. Status 3 at 21 s, or at 37 s after the restart of all |
| `cep get` | A crash or a pause of 19 s; of 21 s | No report; a report that is withdrawn at 21.6 s, and no status 3 |
| `cep get` | The worker pauses during the outage, and the holder returns or stays dead | No report; status 3 20.5 s after the pause |
| `cep get` | A crash, and a return without the file; a deletion, and then a crash | Status 3 at 20 s; a report at 13 s and status 3 at 31 s |
| `cep get` | A new holder before or after the report; a file that is published again; two outages | Withdrawn or complete within 1 s, and the second outage is confirmed at 23 s |
| `cep get` | A new ID at the address, with a truncated file or with none | Status 3 at 23 s and at 29 s |
| Stream | A crash, with a running or a blocked consumer; a return | Status 3 at 21 s; withdrawn within 1 s |
| Python, one client | A crash, a pause, a partition or a deletion, then a return, twice | The right error within 25 s, and bytes 1 s after the return, **except for RD5** |
| Throttled | A crash, pause, isolation or partition; a crash and then the loss of the leader or of all replicas | Reported by 28 s |
| Throttled | The holder returns after 35 s | Withdrawn within 4 s. Before throttles outlasted sessions, it took up to 15 s |
| Throttled | The leader dies, or all replicas | No report. Payload is 88% and 64% of the link |

## Bugs

| ID | Promise | Trigger and cause | Before | After |
|---|---|---|---|---|
| RD1 | P1 | Throttled, and one of two files is deleted or blocks. A queued worker fetched no list, and a worker with lost cells gets no slot | 25 of 32 reports were late or absent after 60 s; 19 of 32 after 45 s | All by 15.9 s; by 21.6 s |
| RD2 | P1 | Throttled, the holder pauses, and the leader 7 s later. Only the leader's timeout applied, and each leader starts it again | 30.4 s | 24.7 s |
| RD3 | P3 | A holder reaches no replica, and serves only requests of under 3 s, which send no liveness query. A worker that is cut off from it exits with 3 | Status 3 | [Status 4](lease-renewal.md) |
| RD4 | P6 | A drain fills a holder's upload limit. The released version does the same | The download gets 2% of the rate | Open |
| RD5 | P3 | A Python client sees a second outage of one holder. Its first query stated a reply from before its idle time, which renewed the dead holder's lease | `RetryError` at 24.8 s | `UnavailableError` |

**RD1.** Letting the affected workers fetch the list is not enough in principle, since their handshakes share the slow link. So the
holder's announcement to the leader starts the clock, and the list only corrects and confirms it. An announcement has whole cells, so the intact
bytes of a damaged cell are reported, unconfirmed, if the list takes more than 12 s.

**RD2.** A queued worker now also suspects a holder whose lease has not been renewed for 12 s. The age of a heartbeat would not do: it includes
the queue of the link.

**RD4, a wrong guess.** A copy's pulls have no rank, so they precede every assignment of their priority. Giving them the rank of the oldest waiting
assignment changed the download's rate from 6.6 to 7.0 kB/s of 400 kB/s, and from 119 to 156 kB/s of 8 MB/s. That change was reverted. A copy has
4 MiB in flight, and the download's window probably shrinks to its minimum behind that queue. A fix must share bytes, and not pulls.

**P7 is met only in most runs.** `probes_fill_slow_holder_link.py` requires 50% payload at 12 kB/s with a short queue. It had 55 to 59% in 11 of 13 runs,
38% in one of 7 with these fixes, and 44% in one of 6 without them. All downloads completed in the run with 38%. The cause is not traced.

With these fixes and the forwarding of lists, the monitor has about 950 lines, of which 750 are code. The target was 900.

Not a broken promise, and as in the released version: a stream whose window covers its whole selection pulls it in no order. One had received
15 of 24 MiB before its consumer got a byte.

## Changed tests

| Change | Verdict |
|---|---|
| The matrix of fault pairs exempted `Unready` or `BlockedDisk`, followed by `DropsLargePackets` | **Not forced. Restored.** It failed with 31 s. A range's clock now continues if its holder stops listing it, delivers none of it, and becomes suspect |
| That matrix gave 38 s to pairs of `Dead`, `Paused` and `Unready` without a leader. This was not listed | **Not forced. Restored** to 30 s, which the code met |
| `pause_of_the_worker_is_no_evidence_against_holders` ran for 1 s before its pause | **Not forced. Restored.** A pause before the first check counted as waiting. Its second pause is 8 s, as the validity of evidence requires |
| `report_stays_when_a_replica_that_does_not_answer_becomes_known` allowed a confirmation | Forced only because that replica sent no heartbeats. **It now has them, and the assertion is back** |
| Sources that answer after 100 s may be reported | Forced by the 20 s of silence. **Added:** such a report is never confirmed, and is withdrawn |
| A holder that closes every connection, or whose connections others starve, may be reported | Forced: the approved design deletes `is_full` and `delivered_host`. The replacement forbids a confirmation for 2 minutes |
| The two tests of a new ID at an old address were deleted | Not forced. The chaos checker found the regression, and the author has added an equivalent test |
| A partition before the first pull: 29 s in place of 28 s | Forced: 8 s without a leader and 20 s of silence leave no time for a check |
| One ping in 5 s, in place of 8 s | Follows from the withdrawal within 10 s, which now needs a ping and a test. Failures still do not raise the rate |
| Tests pass the queue of a restarted holder | Forced: tests have top priority |
| Cut-off workers end with 4 in three scripts; a blocked file is final at `--disk-timeout`; no test expects `Rerouting` | The approved changes. The scripts now also check the time of the report |
| Two congestion scripts accept a report after 20 s of recorded silence | As approved. A queued worker gets no packet, so its silence excuses any unconfirmed report |
| Simulator: a message that arrives during its sender's outage restarts the 30 s | A restart is forced by the 20 s of silence. It could be about 8 s shorter |
| Simulator: 19.5 s without any arrival excuses a loss under overload | Forced by the lease. The old checker had no check of losses |
| Simulator: the streams must reach `TestPulls` in place of `DiscardedPulls`. This was not listed | The same event under its new mechanism |
| Chaos checker: facts, and 60 s more for a blocked file | Stricter, apart from the approved timeout. Any crash in the last 10 s counts as a fact, so it cannot find a confirmation that precedes the end of a lease |
| `queued_holder_gets_no_request_and_is_judged_by_the_leader`, changed by this review | Another receiver now renews the lease, as RD2 requires. Its assertions are unchanged |

A second reviewer accepts the last change. The old setup had no replica, so no lease, and RD2 makes that a suspicion by itself. The new one isolates
the leader's judgement, still without heartbeats, and still forbids every request.
