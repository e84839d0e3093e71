# Without a leader, damage on many holders is reported late

**Found by.** A documented limit, listed as a known bug by a model.

**Symptom.** With two of three schedulers dead, a stream reported 8 of 48 truncated parts within 30 s. With a leader it
reported all.

**Cause.** Nothing tells a worker which holders to ask, and it asks few at a time, because all workers lose the leader
at once.

**Fix.** A node with damage puts an ID into its heartbeats, which changes with that damage. Any replica passes the IDs
to a worker without a leader, which asks each such holder once per ID. All 48 parts are reported in time. A node also
sends an ID until its first attachment, since it cannot know that it has lost a whole version.

**Cost.** Without a leader, each worker connects once to each of its holders that has damage in any version, or has
restarted.

**Tests.** `record/damage_without_leader_is_reported_late.py`,
`stream_without_a_leader_reports_the_damage_that_400_heartbeats_show`.
