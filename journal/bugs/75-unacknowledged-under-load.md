# Workers on a saturated machine exited with 4 without an election

**Found by.** A model, with `cpu_overload.py`: 6 of 700 workers were unacknowledged after 22 s. On a busier machine, with the
script confined to 4 cores, commit 7ae4301 had 235 of 700.

**Cause.** From 22 s after its start, a worker gave up at any instant at which the leader's last message was 6 s old. A starved
leader, or a starved worker, has such gaps. Calls, in contrast, add up their time without a leader.

**Fix.** The registration does that too. A silence that the same leader ends is not charged.

**Cost.** If the leader is lost during a slow registration, status 4 comes up to 22 s after that loss, not at once.

**Open.** That script puts the schedulers on the workers' one core, and denies them their higher priority. In two pairs of runs with debug
builds, at load averages of 500 to 700, 434 and 411 workers exited with 4 before the fix, and 349 and 302 after it. The most frequent error
was a first call without an answer within 20 s, mostly without a finished handshake. With more workers surviving, 26 and 47 reported a holder
temporarily (0 before, and 19 in the release run above), and the last run had not ended after 260 s. A client cannot tell such a scheduler from a paused one, for which status 4 after
20 s is promised. I made no run on an idle machine.

Two later runs of the release build, on a busy machine, had 367 and 385 such exits. In the first 25 s of one, the leader's only connection thread ran for 0.38 s and
waited for the core for 24 s. In a debug build with 200 s in place of the 20 s of calls, 487 workers exited at the registration's own limit of 22 s. I did not try raising both.

**Failed attempt.** The stopwatch counted nothing, in place of 1 s, for a reading that was over 1 s after the previous one, so that a starved worker
would wait longer. In one pair of release runs on a busy machine, 282 workers exited with 4 before it and 243 with it. But 456 in place of 286 reported a holder,
and 17 had not ended at the limit of 240 s. Both runs ended in term 7, so the starved replicas also lose their leader. The change was undone.

K21, K22, K25 and K26 left no records to trace. They concern reports of acknowledged requests, and I found no cause in the sessions by reading.

**Tests.** `short_silence_ends_slow_registration.py`. `record/cpu_overload.py` may fail.
