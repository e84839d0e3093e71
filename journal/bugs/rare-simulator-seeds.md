# Four failing simulator seeds (three open)

**Found by.** The fault simulator, in 1.2 million new seeds, half of them with streams. The causes come from the traces. None was
tried on real processes.

## Seed 20,115,574: a report outlasted a pause of its holder

**Cause.** A pull had failed during the pause, so only a response counted, and that waited in the holder's queue. The pings had
not failed, since the kernel of a paused process accepts them.

**Fix.** A ping reply after 8 s without one is evidence, like a reply after a failed ping (K10).

**Cost.** If the holder resumes behind a path that drops large packets, its report is withdrawn until pulls fail again, as after a restart.

**Test.** `report_ends_when_a_paused_holder_resumes_after_a_failed_pull`.

## Open

No fix was tried, since there was no time left to test one.

| Seed | Symptom | Cause | Untried fix | Test |
|---|---|---|---|---|
| 22,055,078 | No progress from 14 s to the end of the run at 60 s, although one of three replicas was reachable | Each kernel timeout at a dead replica makes the live one suspect, so all are probed. The probes of the dead ones alternate, and keep the last leaves in flight | Make a probe's pull late once its leaves have a holder with evidence | `probes_of_dead_replicas_are_expected_to_starve_a_live_one` |
| 22,125,300 | A file was reported 16 s after its disk had recovered | No list of absences had the blocked file, so none withdrew it. A queued transfer filled the source's window, so no test pull was sent | Let one test pull exceed that window | `queued_transfer_is_expected_to_delay_the_test_of_a_recovered_file` |
| 25,019,378, streams | Repaired bytes were still reported after 10 s | A failed proof of other bytes closed the connection before the list arrived, and the next probe is due 8 to 12 s later | Probe 3 s after a failed proof | `failed_proof_is_expected_to_delay_the_withdrawal_of_a_report` |

The first and last tests run their seeds, and need `--ignored`. A scenario with 7 partitioned replicas did not show the first.
