# Version and task IDs repeated after a restore

**Found by.** The model testers `scheduler` (46) and `operator` (T1).

**Symptom.** A worker was listed under another version, and the result of an old task completed a drain.

**Cause.** Version IDs were log indexes, and task IDs were a term and a count from zero.

**Fix.** A new version's ID is its log index followed by 24 random bits, which keeps the order. Each process starts its
task sequence at a random number.

**Tests.** `version_that_is_created_at_the_same_log_index_after_a_restore_gets_another_id`,
`two_starts_in_one_term_issue_different_task_ids`, `drain_accepts_stale_task_result.py`.
`worker_attaches_to_other_version_after_restore.py` now arranges the same log index instead of the same ID, and still
fails on e2b03d5.
