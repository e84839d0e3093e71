# N8: a blocked former path failed every check

**Found by.** The model tester `check-nodes`, with `former_path_blocks_checks.py`. After a file was published again from
a healthy disk, `scrub` exited with 3.

**Cause.** The fix of bug 15 keeps the earlier copy, and a check read every copy.

**Fix.** A check reads an earlier published copy only if the later ones lack some of its groups.

**Cost.** `scrub` does not find damage in a redundant file of the same node.

**Test.** `scrub_reads_an_earlier_file_only_if_the_later_one_is_damaged` in `cep-store`.
