# U3: more notes in a selection file were refused

**Found by.** The model tester `check-reruns`.

**How it showed.** `# year end` and `# total length 3 KB` exited with 2 in a file without a header row.

**Cause and fix.** Those of [G3](g3-prose-comment-is-refused.md).

**Test.** `worker/note_with_length_or_end_is_refused.py`.
