# A drain counted a published file on tmpfs as the remaining copy

**Found by.** A model tester's lead, which a model developer reproduced.

**Symptom.** The drain copied nothing and exited with 0. Once the tmpfs was empty, as after a reboot, the version was lost.

**Cause.** A sync succeeds on tmpfs, so the file counted as durable.

**Fix.** Such a file counts as no copy, like one that cannot be synced. A drain or a replication pins its bytes.

**Limit.** If the node's data directory is on tmpfs too, its copies count as before. Otherwise a cluster without disks could
neither replicate nor drain.

**Cost.** The space of those copies, and one `statfs` for each checked file.

**Test.** `replication/drain_counts_file_on_tmpfs.py`.
