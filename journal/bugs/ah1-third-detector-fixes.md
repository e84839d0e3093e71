# Bugs AH1 to AH4: gaps and regressions of the fixes of AA1 and AA2

**Found by:** A model tester (`check-detector`). The scripts are in `tests/faults/record`.

| Bug | Symptom | Cause | Fix | Tests |
|---|---|---|---|---|
| AH1 | Workers that waited at a full route exited with 3 after an election or a restart of the holder | Only a worker that had had a route waited for the holder's attachment | One that waits for a route does too | `election_ends_wait_for_route.py`, `worker_that_waits_for_a_busy_node_gives_a_new_leader_time` |
| AH2 | One pause of 1.5 s moved the report of a paused forwarder to 43 s, or withdrew it | Any lag restarted the 12 s | Lag only postpones the pings, for 4 s, and excuses nothing once they have begun. Reports come within 26.1 s | `short_pause_withdraws_silent_path_report.py`, `holder_behind_a_paused_forwarder_is_reported_until_it_answers` |
| AH3 | When no node reached the holder, 96 workers got status 3 after up to 203 s, not 29 | Each waited for its turn to try each node | A node is no route while a stage there fails to reach those holders, and its other stages have no cell. All end within 32 s | `workers_without_route_wait_for_each_other.py`, `workers_do_not_wait_for_a_node_that_cannot_reach_the_holder` |
| AH4 | Behind a multiplexing tunnel of 50 kB/s, 16 to 18 of 64 workers reported a healthy holder for 1 to 5 s | Pings wait in the tunnel's one queue | Open | `slow_tunnel_causes_false_reports.py` |

To one worker, a tunnel that delivers nothing for 20 s looks like one that has stopped. The fix of AA2 stays: this report
is temporary and confirms nothing, whereas the stopped tunnel was never reported.
