# Bug 57b: a small read waited for the rest of its block

**Found by.** A model developer, from the code. 10 intact bytes beside corrupt ones took 43.8 s with
`wait_for_holders=30`. With three paused replicas, the error came after 29.1 s.

**Cause.** After two failed direct attempts, each of which waited for every silent replica, the cache requested the whole
block, and only after its report the bytes themselves.

**Fix.** One request has both, and ends with the result of the required bytes (`read_with_optional`). `try_read` does not
wait again for holders that have just been silent. No attempt failed.

**Cost.** A block that arrives later than the required bytes is not cached.

**Test.** `test_small_read_does_not_wait_for_a_corrupt_neighbor` and
`test_optional_read_does_not_wait_twice_for_a_holder`.
