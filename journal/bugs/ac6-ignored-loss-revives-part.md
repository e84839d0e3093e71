# AC6: `--ignore-lost-parts` sealed a replaced part

**Found by.** The model tester `operator`. The index of a corrected publication was damaged, and the seal included the draft.

**Cause.** Only a publication's index says what it has replaced.

**Fix.** The catalog records the log index of each run. The seal refuses the publications of a running node that precede one that it lacks, until
they are published again. A publication whose publisher was killed together with its node still replaces nothing.

**Cost.** That refusal also concerns publications that were not replaced. For runs from a snapshot of an earlier format, it concerns all others of that node.

**Test.** `lost_run_may_have_replaced_only_the_earlier_ones`, `tests/faults/operator/ignored_lost_part_revives_replaced_one.py`.

The model tester `check-seals` found that this rule missed a lost publication whose path had been published again with fewer files (AD1),
and demanded a draft that an intact publication had replaced (AD2). The rule now concerns every lost run, also without the option, and only
publications that have current parts. The log has a hash of each run's names and extents, so publishing the same files again still suffices.
`lost_superseded_index_revives_part.py` and `replaced_draft_prevents_ignoring_loss.py` in `tests/faults/nodes` show both.
That hash at first lacked the spellings of the path, which supersede too (AJ5, by the model tester `check-repairs`, `equal_layout_revives_superseded_files.py`).
