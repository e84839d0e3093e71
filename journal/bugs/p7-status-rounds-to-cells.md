# `cep status` reported a loss in a cell that two holders served together

**Found by.** The model tester `operator`.

**Symptom.** In a version above 8 GiB, two partial replicas met inside a cell. After a drain of the original,
`unavailable_bytes` and its alert stayed, although every download succeeded.

**Cause.** Holders announced only whole cells.

**Fix.** They also announce the unserved groups of the cells that they serve in part, and a cell has as many copies as
its group with the fewest.

**Cost.** Up to 1,024 runs in each announcement. The limit bounds the memory of the leader, and the time of each status.
Later partial cells count as no copy, and `cep get --dry-run` stays exact for them.

**Tests.** `holders_of_parts_of_a_cell_are_a_copy_if_they_serve_all_its_groups`,
`operator/status_reports_intact_cell_as_lost.py`.
