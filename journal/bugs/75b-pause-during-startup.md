# One of 17 workers that were paused for over 10 minutes did not finish

**Found by.** A model tester, once.

**How it showed.** Of 68 workers that were stopped at random times for 640 s, 4 exited with 4 at once on e2b03d5, and 1 on
7ae4301. All five had been stopped within 21 ms of their start. All others completed, also after the leader had marked
their requests as abandoned. The original run was not kept, so it may have had another cause.

**Cause.** The time from the start of a transfer until its first call counted against the 20 s for a leader, pauses
included. The same start time fed the stall timeout and the failure detector, and also included the time to open the
output.

**Fix.** The startup adds up only the running time of its calls to the cluster, and passes that on.

**Cost.** None.

**Test.** `worker/pause_during_startup_ends_request.py`: 5 of 200 workers failed before, and none in two runs after.
The pause of 640 s was repeated with the fix, and all 68 workers completed.
At a load average of about 600, one worker of 200 failed again. The only window found was between two readings of the clock
in `Transfer::start`, which no longer reads it.
