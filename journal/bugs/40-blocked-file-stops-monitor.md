# Bug 40: one blocked file stopped all checks

**Found by.** The model tester `replication`, with `tests/faults/replication/blocked_file_stops_monitor.py`. An intact
file of another version stayed `missing`.

**Cause.** The monitor was one thread, which waited for the lock of a blocked scrub. Its own `stat`, reads and writes
could block it too.

**Fix.** Its file operations run as jobs on another thread. A job that completes no read for 1 s keeps that thread, and
the rest continue on a new one. An unchanged file needs no lock.

**Alternatives.** `try_lock` would have fixed only the case of the script.

**Cost.** Each file that blocks delays one step by 1 s, and keeps a thread. A version with 16 blocked files is not
checked until one returns, nor is any version with 256 in all.

**Test.** `blocked_check_does_not_stop_the_checks_of_other_files` in `cep-store`.
