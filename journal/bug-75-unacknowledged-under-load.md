# Workers on a saturated machine exited with 4 without an election

**Found by.** A model, with `cpu_overload.py`: 6 of 700 workers were unacknowledged after 22 s. On a busier machine, with the
script confined to 4 cores, commit 7ae4301 had 235 of 700.

**Cause.** From 22 s after its start, a worker gave up at any instant at which the leader's last message was 6 s old. A starved
leader, or a starved worker, has such gaps. Calls, in contrast, add up their time without a leader.

**Fix.** The registration does that too. A silence that the same leader ends is not charged. No attempt failed.

**Cost.** If the leader is lost during a slow registration, status 4 comes up to 22 s after that loss, not at once.

**Test.** `short_silence_ends_slow_registration.py`.
