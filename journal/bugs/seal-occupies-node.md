# The check of a seal delayed all other tasks of its node

**Found by.** The model tester `check-nodes`, who saw other tasks wait for 32 s. After a blocked file had failed a seal, even
the publication that would replace it failed.

**Cause.** The check ran in the node's ordered queue, under the lock of its writer.

**Fix.** The writer only lists a page of parts, and their check runs beside the queue. It changes nothing, and the
seal's previous task has already waited for all earlier publications.

**Cost.** Each seal that fails on a blocked file keeps its threads until that file answers.

**Test.** `tests/faults/nodes/seal_delays_other_publications.py`. `seal_and_publication_fail_while_a_disk_blocks` expected
that second failure. It now expects a success there, and blocks the data directory for its failing publication.
