# Bug L11b: direct pulls were not repeated while the leader was paused

**Found by.** A model developer, while comparing the two functions named `has_leader`. With the only scheduler paused, a
holder that was paused for 3 s gave `RetryError` after 20 s.

**Cause.** The client took an open connection for a leader, however long it had been silent.

**Fix.** The repetition uses the rule of sessions, 6 s of silence. A refresh of cached locations keeps the former rule as
`is_connected`, because an idle connection is silent too. No attempt failed.

**Cost.** Further direct pulls while a leader is silent.

**Test.** `test_read_outlasts_a_paused_holder_with_a_paused_leader`.
