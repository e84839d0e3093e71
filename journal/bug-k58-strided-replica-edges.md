# K58 (open): a strided replica is served only up to 16 MiB of edges

**Found by.** A documented limit. `publish` exits with 0 and a warning, and the status does not count the excess.

**Cause.** A proof needs the other bytes of each 16 KiB group, and holders announce availability by group.

**Fix.** None. Two designs were worked out on paper, and neither was built.

**Alternatives.** Storing all edges in a file removes the limit, but a tile with short rows touches every group. One
tile would then copy the whole file into the data directory, although a publication promises to copy no data. Storing
only partial leaves and sibling hashes is small, but the planner, the loss reports, `scrub` and `drain` would all have
to track availability by leaf.

**Test.** `strided_replica_names_the_bytes_that_it_does_not_serve` in the cluster tests shows the limit.
`tests/faults/publishing/strided_replica_is_partly_unserved.py` is expected to fail.
