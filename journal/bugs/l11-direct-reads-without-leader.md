# Bugs L11 and L15: without a leader, one refusal of a holder failed a read

**Found by.** The model tester `clients`, with `busy_holder_fails_reads_without_leader.py` and
`holder_pause_discards_locations_without_leader.py`.

**Cause.** A read had one direct attempt, and then depended on a leader. A failed attempt also evicted the location of
its file.

**Fix.** While there is no leader, the missing blocks are pulled again (`client/fallback.rs`). If their holders are only
busy, that lasts until `stall_timeout`. A location is marked as stale, and stays in use until a leader replaces it.

**Test.** `test_read_outlasts_a_paused_holder_without_a_leader`, and the first script for busy holders.
