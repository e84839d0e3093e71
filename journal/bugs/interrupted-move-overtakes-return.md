# A rebuild after an interrupted move elected no leader

**Found by.** The seeded model of moves. I did not reproduce it with processes.

**Symptom.** A return was agreed while the log had a move that nobody had applied. One replica then applied that move, another kept the
return, and after a restart of all there was no leader.

**Cause.** Neither list of addresses continues the other. If the returning replica adopted the one that ends with its address, it never asked the other peer for consent.

**Fix.** A replica without a bound also asks to return if a conflicting report has retired it. The conditions of a consent are unchanged. No attempt failed, and there is no cost.

**Test.** `rebuild_after_an_interrupted_move_elects_a_leader`. Its seed no longer yields that run, so it arranges the disks itself, and requires
the hang without the rule.
