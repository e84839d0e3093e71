# A scrub that overlapped a drain reported intact bytes as lost

**Found by.** The model tester `replication`.

**Symptom.** The drained node was stopped during the scrub, which exited with 3 while `cep get` succeeded.

**Cause.** A job listed the holders once. The same held for `replicate` and `drain`.

**Fix.** Before a job reports unavailable bytes, it lists the placement again, and starts over if that has a holder
which it did not know.

**Cost.** Such a job hashes its copies twice.

**Tests.** `scrub_reports_drained_bytes_as_lost.py`.
