# Bug 5: one read error made an intact output count as modified

**Found by.** The model tester `worker`.

**How it showed.** Status 2; with `--overwrite`, 16 MiB were sent again; with `--allow-partial` and a dead holder, the
output was emptied.

**Cause.** A read error was treated as a mismatch, and any failure of the check deleted the journal.

**Fix.** A read error is status 1. With `--overwrite` the journal stays, and every block that verifies is copied from
the output. The script's reruns now receive 0 bytes.

**Failed attempts and alternatives.** After the first fix, `inject_system_call_faults.py` still gave status 2 for EIO in
`statx`, which `Path::is_dir` discards. That check and the one of the index now return the error.

**Test.** `worker/read_error_discards_intact_output.py`; `overwrite_fetches_only_the_damaged_group_of_an_output` in
`crates/cep-store/tests/worker/existing_outputs.rs`.
