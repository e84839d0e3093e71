# A disk from before a restore could still erase later commits

**Found by.** The seeded model of moves, in 1 of about 22,000 seeds. It needs no move, and commit 7ae4301 has the same rule. I did not
reproduce it with processes.

**Cause.** The restored cluster reused a term whose first leader had been deposed before its marker. The abandoned log therefore had that term's
first entry, and later terms. After a restart of all, no replica knew that more than that entry was committed, so Raft truncated the rest.

**Fix.** A leader appends nothing after its marker until that is committed. A further entry of the term thus proves the commit, and a more recent
log without the marker has diverged.

**Failed attempt.** At first the leader did not serve at all until then. With syncs of 2 s, a failover took 13 to 15 s in place of 11 s,
and `slow_disk_election_load.py` failed. Only proposals wait now.

**Cost.** The first write of a term can wait for one more commit. A log of 7ae4301 with entries after a marker that was never committed
now counts as diverged from a later one.

**Test.** `a_log_that_has_lost_the_marker_of_a_reused_term_diverges_once_that_term_has_served`.
