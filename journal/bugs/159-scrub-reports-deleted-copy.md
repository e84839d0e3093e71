# A scrub reported deleted surplus copies as damage

**Found by.** A tester, which is a model.

**Symptom.** A scrub beside repair exited with 1 and listed 114 damaged copies. No byte was damaged.

**Cause.** The job kept the holders of its first listing, and a node reports a segment without a copy as damaged.

**Fix.** After findings, the job lists the placement again, and drops the damage of the copies that have left it. `cep replicate` asks the same
before it repairs a copy beyond its goal.

**Tests.** `scrub_reports_deleted_surplus_copy_as_damage.py`.
