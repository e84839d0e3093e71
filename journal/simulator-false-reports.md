# False reports of streams in the simulator

**Found by.** 50,000 seeds with `--streams` at 2c7e39a: 6 violations of `NoFalseUnavailability`, of which 5 were printed. All five still
reproduced at 8d01c1d, where 30,000 further seeds had 8. They have three causes. None was reproduced on real processes.

## Another holder's list continued the clock (61,034,163, 61,042,593 and 61,012,665)

**Trace.** A range has two holders. One lists it as absent, after an erasure or a corruption. The other is healthy, but no replica
answers, so it has no heartbeats. The stream is idle and sends it no pull. It is therefore suspect for one check in every 8.4 s, until
it answers a ping. The range was reported during the first such check that came 12 s or more after the earliest.

**Cause.** A range's clock continues if its holder returns and then lists it. The code tested whether *any* holder listed the range.
The first holder always did, so each short suspicion of the second continued the clock.

| Option | Result |
|---|---|
| The first guess: the period of the pings exceeds `SUSPICION_TIMEOUT`, so ping earlier | Not built. The period explains the suspicions, which are harmless by themselves. Earlier pings add load, and two slow replies would still have caused the report |
| Ignore a list while another holder of the range is suspect | Not built. Beside a dead holder, one that returns and then lists the range would start a new clock, and the report would be late |
| **Count only the changes of each holder's list** | The holder that has returned is judged as if it were the only one. 7 more lines |

**Test.** `list_of_another_holder_does_not_continue_the_clock`.

## A refusal did not end a failure (61,029,845)

**Trace.** A holder restarts with a corrupt region. A test fails its proof, so the holder is failing until it sends a verified block. Each
further test asks for the first unlisted leaves. The holder finds those damaged too, refuses them, and lists 64 more leaves every 2 s.
The intact leaves beyond that region were reported, although the holder had sent each refusal within 2 ms.

**Cause.** A refusal was no strong evidence, because it is small. But the purpose of that rule is to detect a dropped response, and a
refusal is the whole response.

| Option | Result |
|---|---|
| Spread a test over the range, or bisect it | Not built. A spread test costs a seek and a proof for each leaf, and both miss the intact leaves of a file that is mostly damaged |
| **A refusal is strong evidence** | One more line |

**Cost.** Behind a path that drops large packets, a test of leaves that the holder has lost and not yet listed withdraws the report of
its other ranges, until a pull is overdue again. Tests skip listed leaves, so that needs both faults at once. No script covers it.

**Test.** `refusal_of_a_test_withdraws_the_report_of_the_unlisted_leaves`.

## A throttled holder without a session (61,025,476)

**Trace.** A new leader inherits the throttle of a holder that is cut off from the schedulers. The one slot rotates every 2 to 6 s. Its
receivers get prompt replies, but the leader learns only of completed cells and late answers. The last cell is completed at 30.2 s, too soon
after the inherited late answers to end the throttle. Later receivers only ping the holder, or send it nothing. The leader calls it unresponsive
at 37.3 s, and a queued stream reports it at 49.5 s. The report is not confirmed.

| Option | Why it was not built |
|---|---|
| Judge such a holder only by its lease | One that reaches another replica and no worker would never be reported by the queued workers |
| End the throttle after some silence | A saturated link is silent too, so its collapse would return |
| Let queued workers ping before a report | The pings of 96 workers fill a slow link |
| An admitted worker tells the leader of each answer from a holder without a session | The most promising. It needs a new message, and runs on a slow link with real processes |

## Four violations in new seeds

Each also occurs at 8d01c1d, before the fixes above. The causes come from the traces. The last one is fixed [here](#a-holder-that-has-stopped-listing-a-range), and the others [below](#queued-workers-verify-a-suspicion).

| Seed | Cause | Untried fix |
|---|---|---|
| 73,000,249, streams | Late answers of another holder throttle a healthy one that has sent no block for 14 s, so it is unresponsive at once. Its slot then stays with a worker that is cut off from it. An idle stream reports it 12 s later, and is never admitted | Count silence from the start of the throttle, and rotate a silent slot among all queued workers |
| 73,002,229, streams | A holder has returned 11 s ago. It attaches, and is throttled before the next list of lost cells. The worker takes the outdated list for a withdrawal by that holder, which continues the range's clock | Send the lost cells with each list of throttled nodes |
| 73,025,012, streams | A paused holder's handshake replies arrive 14 s late, when a partition heals. They cause a throttle and renew its lease. A worker that has got none is queued, and so starts a new clock | Let a throttle end no suspicion that the worker already has |
| 74,015,574 | A blocked disk recovers, and the first block fails its proof. The holder is not tested until it is suspect, 8 s later. It has just stopped listing its ranges, so their clock continues, and they are reported until the test is answered | Test a failing holder of such ranges at once |

## Runs

| Commit | Scenario | First seed | Seeds | Violations |
|---|---|---|---|---|
| 8d01c1d | Streams | 71,000,000 | 30,000 | 8. The 5 that were printed pass with the fixes |
| The fixes before their last rebase | Streams | 71,000,000 | 30,000 | 0 |
| The same | Faults | 72,000,000 | 15,000 | 0 |
| cc0b38f | Streams | 73,000,000 | 30,000 | 3 |
| cc0b38f | Faults | 74,000,000 | 20,000 | 1 |
| cc0b38f | Each of the 7 overload scenarios | 75,000,000 | 400 | 0 |

With the fixes, 23 scripts of damaged files, blocked disks and dropped large packets passed on real processes.

## A holder that has stopped listing a range

At 1bbf4d9, 100,000 seeds from 82,000,000 had 2 violations, and 100,000 with streams from 83,000,000 had 8, of which 6 were printed. Two of those had a throttle. Four of the
other six traces were read, and all ended like that of seed 74,015,574: a holder stops listing a range, is sent nothing for 8 s, and the range is reported together with the first ping.
Without a replica, or after a failed proof, a holder was pinged only once it was suspect, and a suspicion continues the clock of a range that was listed.
Such a range now counts as unsupported for the choice of pings and tests. All seven seeds pass with that.

## Queued workers verify a suspicion

| Seed | Change |
|---|---|
| 61,025,476 and 73,000,249 | In both, the leader's judgement alone caused the report. A queued worker now pings a holder that it suspects, and tells the leader of a reply. The waiters [share a rate](long-queues.md#wrong-guesses) |
| 73,002,229 | A node counts as having announced its holdings only from the next list of lost cells on |
| 73,025,012 | A throttle ends a worker's own suspicion only together with a heartbeat or a reply |

All four seeds pass, but the changes of the gates alter their runs too, so each cause has a scenario in `worker/tests/admission.rs`. At their earlier rate of about 1 in 30,000 or less,
these runs on new seeds cannot show the gain either. They had no violation:

| Code | Scenario | First seed | Seeds |
|---|---|---|---|
| Before 4e41c06 was rebased | Streams | 90,000,000 | 20,000 |
| The same | Faults | 92,000,000 | 20,000 |
| The same | Each of the 7 overload scenarios | 93,000,000 | 300 |
| With a first version of throttles that outlast their leader | Streams | 94,000,000 | 25,000 |

At 4 kB/s, 15 of 400 seeds from 91,000,000 still stall, and one removes a cache late.

## Open: two stalls under overload

At 1bbf4d9, 500 seeds of each scenario had these. Both scenarios were clean in 200 seeds before admission control. No fix was tried. The second seed now passes by chance. In the first, the leader's queue is
about 18 s long, and it runs at most one step of the planner in each pass of that queue, so its first assignment comes after 259 s.

| Seed | Trace |
|---|---|
| 81,000,233, `scheduler-cpu` | The only holder is throttled. The starved leader handles snapshots and registrations, repeats the list of throttled nodes to 68 workers, and sends no assignment for 120 s. Workers pull nothing by themselves, since they have a leader. Seed 81,000,707, 1 of 4,500 more, also stalls |
| 81,000,048, `worker-link` | The holders are throttled, but relays and stages are not. Probes, late answers and failed assignments between workers fill their shared link |

With the fix above, at 42f2d55, no new seed had a violation: 100,000 from 85,000,000, 100,000 with streams from 84,000,000, and 2,000 of each overload scenario from 86,000,000.

A later trace of the second seed found a queue of about 10 minutes. Probably each timeout of a relay brings an assignment from another, and so a handshake and a window, whatever the
worker's own link can carry. In one minute near the end, sources sent 4,396 replies to probes and 72 responses. The model overstates those: it sends each probe that waited for a handshake, up to 74 at once,
which the real pool merges. Untried: a limit on a worker's sources that owe late pulls, and a probe interval that grows with the silence.
The first stall may be the model's: the real thread runs one step for every two events of a batch, and the model only one for the batch.

## A waiter skipped its ping

Seed 110,008,568, 1 of 10,000. No replica had ever answered the worker, so it suspected its throttled holder 8 s after its start, just after the leader had crashed. For 8 more seconds it still shared
the rate of pings with the other waiters, although no leader passed on their replies. Its first ping came together with the report. Waiters now share that rate only while the leader's last list is under 3 s old.

After that fix, and before the delay of a path replaced the round trip of a ping, no new seed had a violation: 10,000 from 120,000,000, 20,000 with streams, 600 each of `scheduler-cpu`, `holder-link`,
`shared-cpu` and `holder-cpu`, and 100 of each other scenario. An overload seed takes 0.2 to 2 s of a busy core, so 100,000 of each would take about 100 core-hours.
