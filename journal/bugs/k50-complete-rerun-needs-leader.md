# K50 and K60: the rerun of a complete output was said to need a leader (refuted)

**Found by.** Commit b037ee7, which exempted such reruns from a chaos check.

**How it showed.** Not reproduced. With all schedulers stopped, the rerun verifies the output and exits with 0.

**Cause.** The commit assumed that the state of a complete output is gone. It stays. The run that prompted the commit
was not traced.

**Fix.** The chaos check covers complete outputs again. `cargo xtask chaos --seed 41 --duration 4m --clusters 3` had no
violation.

**Test.** `reruns::rerun_without_a_leader_accepts_only_an_output_of_its_cluster`.
