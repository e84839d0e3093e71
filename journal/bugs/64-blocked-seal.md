# Bug 64: a blocked seal never timed out

**Found by.** The model tester `publishing`, with `tests/faults/publishing/blocked_seal_never_times_out.py`.

**Cause.** Progress was one timestamp for the whole process, which any check or download advanced.

**Fix.** Each operation has its own clock, which its threads inherit. That covers `publish`, `seal`, `scrub`,
`replicate` and `drain`. An operation that waits for a lock follows the clock of its holder, so a slow disk does not
look blocked.

**Alternatives.** The threads that open the files of a publication first lacked the clock, so slow opens looked blocked.
The model tester `check-nodes` found that.

**Cost.** None.

**Test.** `only_the_steps_of_its_own_operation_restart_a_clock` in `cep-store`, and the script.
