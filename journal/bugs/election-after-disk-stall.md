# One disk stall suppressed elections

**Found by.** The model tester `operator`. It was a lead, confirmed here only by reading.

**Symptom.** After a stall, no replica campaigned for four times its length.

**Cause.** The wait for slow disks used the last vote sync alone.

**Fix.** It is at most 15 s, and ignores a single sync that is too long for any election.

**Failed attempt.** The shorter of the last two syncs left a disk that had just become slow without protection. With
syncs of 2 s, six failovers took 11.2 to 17.1 s. They now take 11.0 to 13.0 s, and 11.0 to 13.2 s on e2b03d5.

**Tests.** `only_a_disk_that_stays_slow_delays_campaigns`.
