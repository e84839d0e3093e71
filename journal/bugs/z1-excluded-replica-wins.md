# Bug Z1: an empty replica followed the replica that an override had excluded

**Found by.** The model tester `check-last`, with `tests/faults/scheduler/override_lets_excluded_replica_win.py`. The
intact survivor lost a sealed version.

**Cause.** The override ended the wait of the fix of J1, and an empty log does not diverge from that of the excluded
replica.

**Fix.** Until its log has caught up, a replica refuses the votes, entries and snapshots of an excluded one.

**Failed attempts.** Refusing only votes did not pass the script. The excluded replica was the former leader, and needed
none.

**Cost.** Those replicas must elect a leader among themselves, and they are a majority.

**Test.** That script, and `an_excluded_peer_cannot_lead_before_the_log_has_caught_up`.
