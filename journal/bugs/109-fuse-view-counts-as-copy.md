# A FUSE view of another copy counted as a further one

**Found by** the model that fixed 109, as a case that it left open.

**Symptom.** A node published an sshfs or s3fs view of another copy. `cep replicate`, repair and the status counted two copies where one existed.

**Cause.** Files are compared by inode number, and such a mount invents its own.

**Fix.** A node announces and reports the segments that it publishes from FUSE. If the placement has another publisher of a segment, alive or not, the FUSE file counts only where no other
copy does (`discount_views`). The file of the only publisher existed before every other copy, so it counts as before.

| Other option | Why not |
|---|---|
| Never count a FUSE file beside another copy | Every dataset that lives on FUSE would get one more pinned copy |
| Compare only with the published files of live nodes | A view of the gateway would start to count when the original's node dies |
| List the types of FUSE that are views | s3fs and rclone show both gateways and independent buckets |

**Cost.** A real replica on FUSE, or an original on FUSE that has a replica, no longer counts beside another copy, unless its node has `--trust-volatile-storage`.

**Limit.** A publisher that also has a pinned copy of a segment, or a copy of `--appendable`, is not recognized as its publisher. A view beside only that node still counts
(`fuse_view_beside_repaired_publisher_counts.py`, an expected failure). The catalog would have to record which holders have published, which it does not for stored versions.

**Test.** `fuse_view_counts_as_copy.py`.
