# 104: a node that lacked one file recorded all its versions after each seal

**Cause.** The fix of [AP4](ap4-repeated-seal-ignores-copies.md) had one signal for all versions. Each change of the catalog raised it while any record was incomplete.

**Fix.** `RecordQueue` requests records by version. It also remembers the segments of an incomplete record, and the node repeats
the call only when they differ. Requests by version alone would still have sent one call per seal for each version with a deleted file.

**Test.** `replication/deleted_file_multiplies_leader_load.py`, in which 100 versions each lack a file.
