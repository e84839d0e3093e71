# Fault checks that had been loosened, compared with the promises

A model that wrote none of these checks reviewed K59 to K72. It ran the first seven rows, and only read the others.

| Check | Finding | Result |
|---|---|---|
| K64: the 30 s counted from the last relay | The promise names only holders | Removed from the chaos checker and the simulator |
| K64: no report while other bytes arrive | Missed if the holder returned, or the worker was killed | New check. It still needs the lost bytes to exceed all that the worker has, since a record does not show which those are |
| K65: a report could be withdrawn for 5 s | The promise has no such exception | Removed |
| K66: seeks of at most 0.4 s | Reduced after failures | 1 s again |
| K61: a partition counts from the first socket to the holder | Weaker than the promise. Of 20 reports in `relay-only`, 19 came 20.1 to 23.4 s after the start. One came after 35.5 s, with its first socket at 19.2 s | Restored after [a fix](bugs/k61-partition-behind-relays.md) |
| K62: a temporary report under overload | The promise demands a report of a holder that is silent for 30 s, and a starved one can be. The last run below had 121 such lines | Stays. An exit with 3 is a violation |
| K62: `stalled` in place of progress; `retry` from an in-memory read | Neither is silence, and neither replaces a report that is due | Stays |
| K59, K60 | The fixes of bug 56 and K50 have removed both exceptions. Since bug 36, the test of K59 provides a leader before it expects a confirmation | Restored |
| K63: the silence of a Python call with a slow holder | A record cannot tell a transfer from a hang, but could if it had `get_statistics()`. This probably hid W9 | Open |
| K67 | A removal answers a request, and the consumer's count is the better evidence | No loss of strictness |
| K68 | It tests a cache policy and no promise. Its assumption about time can fail it, but not pass it | Stays |
| K69 | Three of the failing seeds are in `seeds_with_rare_faults_keep_every_promise`, as seeds and not as scenarios. `holder-link` has an ignored test | Partly open |
| K72 | The episode removes `copy_count - 2` targets, but never the repaired copy, which hid a missing one | It now chooses among all. With `--copies` lowered by a wrapper, both clusters of a 40 s run had violations. The cases that it lists as not covered have no episode |
| K70 | The model tester `check-python` ran the three cases. Big-endian `_Unsigned` is right | The others were bugs W4 and W5 |
| K71 | That tester ran 12 skipped tests on Python 3.14, and four with real data. All passed | Stays |

With the stricter checks:

| Run | Violations |
|---|---|
| Simulator: 60,000 seeds, 30,000 with streams, 1,500 of `holder-disk` | 0 |
| Chaos, seed 9101, 6 clusters for 5 min, at load averages of 100 to 190 | None of the stricter checks. In one cluster a node refused its own directory ([T8](bugs/t8-node-deletes-user-files.md)), and the run was interrupted. In another, 3 of 64 workers of a starved holder exited with 3 |
| Chaos, seed 9102, `relay-only`, 1,535 faults | 0 |
| The chaos step of CI, 4 times | 0 |
| Chaos, seed 9103, 4 clusters for 5 min, 1,994 faults | 0; the slowest report took 22.9 s |

No chaos run had `--python`. The record in `partition_counts_from_the_first_observed_connection` reported only half of its
lost bytes, which the new check rejects. It now reports all of them.

## Tests that changed after commit 8dccc11

A model that wrote none of these changes read them, and ran nothing. The other `review-*.md` entries judge further ones.

| Test | Change | Verdict |
|---|---|---|
| `refused_rerun_prints_acknowledged.py` | None, but active requests no longer evict an ended one | **It no longer detects AN5.** It checks that the acknowledged ID is listed, which the ended record now satisfies. It should require that there is no `acknowledged` event. It also registers 512,000 requests, but is in the suite `extended` |
| The same, after that change | Any `acknowledged` event fails it | Stricter than the first version, which accepted an event with a listed ID. Its control had stopped checking that the ID is listed, and does so again. Read, not run |
| `refused_registration_stalls_as_no_leader.py`, `refused_rerun_never_confirms_loss.py` | 512,000 requests in place of 100,000; suite `idle` | The assertions are as strict. **The default CI no longer runs them,** so only a unit test of the table covers the refusal. The rerun no longer meets a dropped record |
| `core_harness.py` | More clients and attempts; the count comes from `cep status` | As strict. It still raises unless the table is full |
| `evicted_cancellation_resumes_request.py` | A registration causes the eviction | Stricter: it asserts that the record is gone |
| `lost_second_connection_hangs_transfer.py` | The fault affects all further connections that exist at that time. With more than one, the script raised | As strict: the same duration, timeout and assertion |
| `caches_outlive_nodes_and_the_leader_and_are_no_copies` | If the direct reads take 1.2 s in total, the holder may send less than the whole file | **Weaker.** The cause is one pull of 1.2 s, and one block was observed, but a slow run now accepts almost 6 MiB. The download before it must still take nothing from the holder |
| `requests_that_share_no_bytes_finish_in_turn` | It sets `order_unshared` | The same limits. It is new since 8dccc11, and now covers the setting and not the default |
| `status/tests.rs` | New signatures; a test of the cached counts, and a comparison of window sizes | Stricter |
| `workers_progress_behind_a_very_slow_holder_link` | Ignored, with other seeds | It is expected to fail, so it guarded no promise. CI no longer notices a fix |
| Four ignored seeds that were expected to fail; seven scripts that were `open` or `intermittent` | They must pass | Stricter |
| `queued_worker_reports_a_node_that_answers_nobody` | The holders are partitioned; 2 to 6 pings in place of no request | Looser, as the design now pings a suspect. Any other request still fails it |
| `full_table_refuses_a_new_request_and_evicts_the_oldest_ended_one` | Separate limits for active and ended requests | As strict, and it checks the order of eviction |
| `payload_changes_during_final_check.py` | Another program first opens the payload for writing | The same assertions. `final_check_blocks_or_misses_other_programs.py` covers the write monitor |
| `blocked_files_exceed_thread_limit.py`, `blocked_files_hide_healthy_file.py` | They wait up to 20 s for the exit after the summary | The summary is still due in 30 s. Only a slow exit is newly accepted |
| `contention.rs`, `holder/progress.rs`, `pool/tests.rs` | New signatures and events | As strict |
| `blocked_disk_task_does_not_delay_another`, `more_slices_than_one_system_call_takes_are_written_in_order` | Removed with their functions | `executor/tests.rs` covers the first. The store no longer uses vectored writes |
| `test_a_worker_relays_only_what_it_requests` | The class bound replaces the relay bound; the expected bytes come from the floor, and are no constant | The same property. An error of the floor would cancel out here |
