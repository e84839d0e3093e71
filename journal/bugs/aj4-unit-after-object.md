# AJ4: a unit after an earlier `of` was skipped

**Found by.** The model tester `check-repairs`, in the fix of AG1.

**How it showed.** Status 0 with other bytes below `# offset and length of each basin, unit: elements`.

**Cause.** The object of `of` extended over punctuation and verbs.

**Fix.** It ends at `,`, `:` and `=`, and a unit directly after `unit`, `is` or `are` always counts.

**Cost.** `# total length: 3 KB` is an error without a header row. No rule classifies all prose rightly.

**Test.** `worker/unit_after_object_is_skipped.py`.
