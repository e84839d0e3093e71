# A9: after a killed `--overwrite`, `verify` rejected the untouched output

**Found by.** The model tester `core`.

**How it showed.** A run was killed before it created its payload, and another `--overwrite` was interrupted. `cep verify`
then said that the old output differs from its checksums.

**Cause.** A request without a payload counted as finished, so it replaced `request.previous`. A kill between the renames
of `journal` and `request` also separated the two.

**Fix.** The previous state is dropped only if the current journal proves every byte of the output, and the previous one
does not. Both directions of the renames pass through one intermediate state, which `verify` and a rerun recognize.

**Failed attempt.** The first fix took a journal without a payload for finished, and only when it discarded a request. After a
kill just behind the rename, a return to the old version restored its stale state (G7, found by the model tester
`check-repairs`; `worker/stale_previous_state_replaces_current_one.py`). A deleted payload also looked finished.

**Not changed.** A tree, or a file with an index, replaces the old output in two renames. After a kill between them there
is no output until the rerun, which needs no holder.

**Cost.** A second `--overwrite` after an unfinished one may hash the output.

**Test.** `kill_at_any_step_of_an_overwrite_keeps_the_state_of_the_old_output`;
`worker/killed_overwrite_breaks_verification.py`.
