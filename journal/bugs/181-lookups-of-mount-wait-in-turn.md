# Bug 181: without a leader, a mount's lookups wait in turn

**Found by.** A tester, which is a model. Five processes that opened one path got `EIO` after 20 to 100 s, and SIGKILL took up to 96 s. xarray failed
after 121 s.

**Cause.** The kernel sends one lookup of a name at a time, and each had its own 20 s. The quick failure of a repeated read first awaited the
location of its file in full.

**Fix.** A [substitute link](../mount-waits.md#lookups) moves the wait into a revalidation, of which each process has its own. With
`--wait-for-holders`, lookups share the timeout of an outage. A repeated read waits 0.5 s for a location.

**Test.** `concurrent_lookups_without_leader_wait_in_turn.py`, `waiting_lookups_of_mount_cannot_be_killed.py` and
`netcdf_waits_again_for_each_read_without_leader.py` in `tests/faults/progress`.
