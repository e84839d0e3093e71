# Without a leader, damage on many holders is reported late

**Found by.** A documented limit, listed as a known bug by a model.

**Symptom.** With two of three schedulers dead, a stream reported 8 of 48 truncated parts within 30 s. With a leader it
reported all.

**Cause.** Nothing tells a worker which holders to ask, and it asks few at a time, because all workers lose the leader
at once.

**Fix.** Open. [Bug 55](bug-55-stream-losses-ahead.md) has an idea, which was not built.

**Tests.** `record/damage_without_leader_is_reported_late.py`, expected to fail.
