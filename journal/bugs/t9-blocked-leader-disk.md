# A leader with a blocked disk kept leading

**Found by.** The model tester `operator`.

**Symptom.** After `replace-scheduler`, a healthy majority served no call.

**Cause.** Applying the entry waited for the disk, while heartbeats went on.

**Fix.** A leader sends no entries or heartbeats while a write of `log` or `identity` has taken 10 s.

**Alternatives.** Exiting would end all replicas after one stall of shared storage.

**Tests.** `only_a_running_write_beyond_the_timeout_is_blocked`, `blocked_leader_disk_stops_cluster.py`.

**The same elsewhere.** With the disks of both followers blocked, or that of a single scheduler, calls hung. A blocked
replica now also refuses heartbeats and stops serving. `blocked_majority_hangs_calls.py` shows it.
