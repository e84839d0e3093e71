# Bug G8: one slow voter prevents an election

**Found by.** The model tester `check-repairs`. Commit 7ae4301 has it too.

**Symptom.** One follower's syncs take 2.5 s, and the leader is killed. There is no leader within 60 s.

**Cause.** Inferred: `is_election_pending` knows only the candidate's disk, so a fast candidate starts each term before the voter has synced.

**Open.** No fix was tried. A candidate should not campaign again while one of its vote requests is outstanding at a responsive peer.
`slow_voter_prevents_election.py` is expected to fail.
