# The status counted the unpublished part of a replica as damage

**Found by.** The model tester `operator`.

**Symptom.** A node with an intact quarter of a 4 MiB file had `damaged_bytes` of 3 MiB.

**Cause.** The leader summed the cells that the node does not serve, which include the absent ones.

**Fix.** The node announces the size of its damaged groups, so the figure is also exact to groups in place of cells.
`cep ls --node` still lists whole segments, as `docs/cli.md` says.

**Cost.** One integer in each announcement.

**Tests.** `status_counts_only_the_published_groups_of_a_partial_replica_as_damaged`,
`replication/status_reports_partial_replica_as_damage.py`.
