# One failed sync made a scrub report intact files as unavailable

**Found by.** The model tester `check-seals`. It is a regression of AC1.

**Symptom.** On an aborted ext4, one file with an earlier `chmod` made `cep scrub` exit with 3 for all files of its
batch.

**Cause.** The error of that sync, which is permanent, ended each task.

**Fix.** The file is checked like the others, but counts for no drain or replication until a sync succeeds. Counting it
was rejected, since its name may not be durable.

**Cost.** Only the node's log has the error, unless the disk has other bytes.

**Tests.** `operator/aborted_filesystem_reports_intact_files.py`.
