# Bug 21: `354,716 640` selected 716,640 bytes from offset 354

**Found by.** The model tester `worker`, with `tests/faults/worker/selection_grouped_numbers_misread.py`. The command
exited with 0.

**Cause.** The space was tried as the delimiter only if no other yielded two numbers, but both the comma and the space
also group digits.

**Fix.** If the sampled rows are ranges under both delimiters and no header decides, the file is refused. If only the
space yields ranges, it is used. The split at spaces respects quotes, and leaves no-break spaces in their numbers.

**Failed attempts.** The first check looked for the file name only in the first column, and refused any name with a
comma. The property test showed misreads for both. It also found that `0, 5, "a,b"` named the file `"a`, which is now an
error.

**Cost.** A file with the comma as its delimiter and any space is copied once more in memory. `354 716 100 200` stays
one strided range: nothing distinguishes it from two grouped numbers.

**Test.** `written_selection_parses_to_itself_or_fails` and `ambiguous_or_invalid_files_name_line_and_value` in
`cep-layout`.
