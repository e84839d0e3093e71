# Bug 4: a rerun replaced a partial output by an empty file

**Found by.** The model tester `worker`.

**How it showed.** With the holder dead and `payload` deleted or `journal` truncated, 10 MB, the last copy, became 0
bytes.

**Cause.** The partial output was neither reused nor compared with its replacement.

**Fix.** Recorded blocks that the payload lacks are verified in the existing output and copied from there. A partial
output never replaces one of the same request that has bytes which it lacks.

**Failed attempts and alternatives.** The first version exited with 3 whenever the kept output had every held byte. The
model tester `check-outputs` showed that another version's tree with equal lengths then passed for the partial output
(`partial_output_keeps_other_version.py`), and that `--overwrite` still emptied the output if `request` was lost too
(`overwrite_empties_partial_output.py`). Status 3 now needs an index with the version's digest; otherwise the status is
1. A tree has no index, so any remains of a request now protect the output (`overwrite_empties_partial_tree.py`).

**Cost.** Each replacement of a partial output reads it and the payload once more.

**Test.** `partial_output_restores_a_lost_payload`, `partial_output_without_a_journal_is_kept_until_its_bytes_are_held`
and `output_of_another_version_never_passes_for_a_partial_one` in `crates/cep-store/tests/worker/existing_outputs.rs`;
`worker/rerun_empties_partial_output.py`.
