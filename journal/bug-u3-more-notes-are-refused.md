# U3 (open): more notes in a selection file are refused

**Found by.** The model tester `check-reruns`.

**How it shows.** `# year end` and `# total length 3 KB` exit with 2 in a file without a header row.

**Cause.** The rules that refuse `# pos end` and `# lengths in KiB` match them too. It is the same trade as in G3.

**Fix.** None was attempted. Undoing those rules would bring back wrong bytes with status 0.

**Test.** `worker/note_with_length_or_end_is_refused.py`, expected to fail.
