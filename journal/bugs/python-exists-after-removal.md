# `exists` stayed true after `cep rm`

**Found by.** An earlier model tester.

**Cause.** `stat` answered from the cache of locations, which only a failed read renewed.

**Fix.** `stat`, and so `info` and `exists`, ask the leader if there is one. Reads and `open` keep using the cache.

**Cost.** One call of the leader for each of those. While the leader is silent but connected, each takes 2 s.

**Test.** `test_removal_ends_cached_metadata`.
