# A slow file hid a blocked file

**Found by:** A model review (`review`).

**Symptom.** No report in 85 s.

**Cause.** A served leaf withdrew all of its holder's negative replies with the same reason.

**Fix.** It withdraws only those of its own segment that the holder does not list as absent. A new reply shares the deadline only of replies that are still pending, so an old loss does not make a short stall final. The report comes after 19.7 s.

The suspicion that a stale outage makes one disk stall final at once was right by reading: it was cleared only by a served block. It now expires after 20 s.

**Cost.** None.

**Tests.** `review/slow_file_hides_blocked_file.py`, `file_that_blocks_at_times_does_not_hide_one_that_stays_blocked`, `old_outage_does_not_make_a_short_stall_of_the_disk_final`.
