# AG4 (open): an output that is modified only at the edge of a range is kept

**Found by.** The model tester `check-outputs`, in the fix of I7.

**How it shows.** A byte is changed in a 16 KiB group in which a range starts or ends within a leaf, and its holder is dead.
`--overwrite --allow-partial` exits with 1 and keeps the output. e2b03d5 replaced it, with status 3. Nothing is lost.

**Cause.** A journal record has the unrequested bytes of its leaves, but not their offsets. After the loss of `request`, the
record of a slightly shifted selection so contradicts an intact output in exactly the same way. Accepting that as evidence
would destroy the last copy.

**Fix.** None without a new record format. A changed modification time as further evidence was rejected, since `touch` sets it too.

**Test.** `worker/modified_edge_of_output_is_not_replaced.py`, expected to fail.
