# Bug L3b: valid strided reads failed because they shared a request

**Found by.** A model developer, from the code. It showed with eight concurrent reads of one file with prime strides.

**Cause.** The union of unrelated strides lists their runs, and only bytes and patterns limited a shared request.

**Fix.** It also has at most 65,536 runs. No attempt failed.

**Cost.** Reads with more runs have a request each.

**Test.** `test_concurrent_strided_reads_do_not_exceed_a_limit`.
