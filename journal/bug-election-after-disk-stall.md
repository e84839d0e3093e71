# One disk stall suppressed elections

**Found by.** The model tester `operator`. It was a lead, confirmed here only by reading.

**Symptom.** After a stall, no replica campaigned for four times its length.

**Cause.** The wait for slow disks used the last vote sync alone.

**Fix.** It uses the shorter of the last two, and is at most 15 s.

**Tests.** `only_a_disk_that_stays_slow_delays_campaigns`.
