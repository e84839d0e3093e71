# AM2: a comment with a unit after a comma was skipped

**Found by.** The model tester `check-last`.

**Symptom.** Rows below `# offset and length in chunks, each 4 KiB` were read as bytes. It was a regression of AJ4.

**Cause.** A unit was judged by its own phrase, and the comma hid the word `in`.

**Fix.** The exception for quantities and objects is narrower. It never applies after `in`, `as` or `multiples of`, other than
`in bytes`, and a size such as `4 KiB` needs the word `total`. Any plural after `in` counts as a unit. The change only refuses more comments.

**Rejected.** Refusing what either way of splitting refuses would have left `# offsets count tiles, tile size 64 KiB` and `# offset and length in chunks`.

**Cost.** `# offsets of the 4 GB file` is an error without a header row. A unit in unknown words, such as `# offsets count tiles`, is still
skipped, as in e2b03d5: no rule understands all prose.

**Test.** `comment_that_describes_other_columns_is_refused`; `worker/unit_size_after_comma_is_skipped.py`.
