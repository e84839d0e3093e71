# Bug 78: without its journal, an intact output counted as changed

**Found by.** The model tester `worker`.

**How it showed.** The rerun exited with 2, and `verify` with 1. `verify` also rejected the untouched old output after
an interrupted `--overwrite`.

**Cause.** A byte without a record was treated like one that differs. `--overwrite` deleted the old records at its
start.

**Fix.** `verify` exits with 2. A rerun downloads again, and compares the output with the payload. `--overwrite` keeps
the old files as `request.previous` and `journal.previous` until its rename.

**Failed attempts and alternatives.** With a zeroed `request`, the first version let another request of equal length
download and take over the state (a lead of the model tester `check-outputs`). It is now refused if the journal's
records prove none of its bytes.

**Test.** `output_without_a_journal_is_compared_with_a_new_download` and
`interrupted_overwrite_keeps_the_state_of_the_old_output` in `crates/cep-store/tests/worker/existing_outputs.rs`;
`worker/damaged_state_rejects_intact_output.py`.
