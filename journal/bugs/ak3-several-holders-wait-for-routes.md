# Bug AK3 (open): workers without any route wait for each other

**Found by.** A model tester (`check-routes`), in the fixes of AA1 and AH3.

**Symptom.** No node reached 12 holders. 96 workers reported in time, but got status 3 after 103 to 203 s. On 48b1ed0,
most got it after 24 s.

After the fix of AK1, 95 were still running when the script ended at 150 s.

**Cause.** A node counts as cut off only while it has a stage for the same holder. Otherwise each worker waits for its
turn to try it.

**Fix.** None was tried. Remembering such failures would exclude routes on stale evidence, as in Y3. The fix of AA1
stays, since its status 3 was false.

**Tests.** `record/workers_of_several_holders_wait_for_each_other.py`, expected to fail.
