# AS1: a comment that names the byte as its unit was refused

**Found by.** The model tester `check-workers`, in the fix of AM2.

**Symptom.** `# byte offsets of the 120 TB snapshot` and `# byte offsets in results.nc` exited with 2.

**Cause.** Every size without `total`, and every word with a final `s` after `in`, counted as a unit.

**Fix.** After `in bytes` or `byte offsets`, a size may be a quantity, and such a word may start a name.

**Cost.** `# byte offsets; lengths count tiles, tile size 64 KiB` is skipped, as in e2b03d5.

**Tests.** `term_that_names_no_column_in_its_position_is_a_note`; `python/note_about_bytes_is_refused.py`.
