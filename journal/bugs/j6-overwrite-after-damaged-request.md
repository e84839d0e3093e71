# J6: `--overwrite --allow-partial` was refused after damage to the state

**Found by.** A model tester of the fixes (`worker`).

**How it showed.** With `request` and `journal` truncated, a partial tree of another version never replaced the output.

**Cause.** Nothing told whether the output had the last copy of this version's files, or those of another version.

**Fix.** The state directory has an empty file whose name is the version's digest, which survives truncation and
zeroing. Another version is then refused without `--overwrite`, and replaces the output with it. The same version keeps
the output, now also if `request` was deleted.

**Alternatives.** Treating every complete output with a damaged request as foreign passes the script, but empties the
last copy of the same version.

**Cost.** One inode per download. State of an earlier release gets the file at its next run. If it is damaged before
that, the version is unknown, and the output is kept.

**Test.** `complete_tree_with_a_damaged_state_yields_only_to_another_version`;
`worker/overwrite_refused_after_damaged_request.py`.
