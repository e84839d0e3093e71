# AC6: `--ignore-lost-parts` sealed a replaced part

**Found by.** The model tester `operator`. The index of a corrected publication was damaged, and the seal included the draft.

**Cause.** Only a publication's index says what it has replaced.

**Fix.** The catalog records the log index of each run. The seal refuses the publications of a running node that precede one that it lacks, until
they are published again. A publication whose publisher was killed together with its node still replaces nothing.

**Cost.** That refusal also concerns publications that were not replaced. For runs from a snapshot of an earlier format, it concerns all others of that node.

**Test.** `lost_run_may_have_replaced_only_the_earlier_ones`, `tests/faults/operator/ignored_lost_part_revives_replaced_one.py`.
