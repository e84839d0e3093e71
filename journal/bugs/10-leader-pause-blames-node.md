# A paused leader called a healthy node unreachable

**Found by.** The model tester `scheduler`.

**Symptom.** After a pause of 12 s, a seal failed, or dropped a confirmed replica with `--ignore-lost-parts`.

**Cause.** A task's timeout counted the leader's own pause.

**Fix.** It counts intervals of 250 ms in which the leader ran. A pause is one interval.

**Tests.** `pause_of_the_leader_does_not_count_as_silence_of_the_node`, `scheduler_pause_blames_healthy_node.py`.
