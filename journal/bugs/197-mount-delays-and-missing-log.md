# Bug 197: reads beside a lost tile take 2 s each, and a denial is not logged

**Found by.** A tester, which is a model. 30 scattered reads of a healthy tile took 60 s. After `--readers none`, the log of the mount stayed empty.

**Cause.** Each fetch was rounded to 16 KiB, which included lost rows, and nothing remembered its timeout. A denial returned before the code that
logs.

**Fix.** After such a timeout, the fetches of that file are exact for 60 s. A denial becomes the status of the version, whose changes are logged.

**Test.** `tests/faults/progress/each_read_beside_lost_tile_waits_two_seconds.py` and
`tests/faults/credentials/denied_read_of_mount_is_not_logged.py`.
