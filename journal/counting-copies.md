# The status counts copies by group, from symbolic announcements

**Problem.** A node announced at most 1,024 runs of groups in its partly served cells, and the leader counted the rest as lost. Two
replicas with alternate tiles of 64 MiB were enough. The count was also rounded up to cells, so one damaged group of 16 KiB
could show as 256 MiB. Automatic repair is to act on that figure.

| Option | Size for 1 GiB of alternate groups (computed) | Result |
|---|---|---|
| All runs, without a limit | 64 kB or more | A frame of 32 MiB ends at 500 GiB, and each status sweeps all runs |
| A bitmap per segment | 8 kB | The same, 8 times later |
| The publisher's pattern | A few bytes | A binding has only its absent groups, so it needs a new stored format. Damage is not in it |
| Runs, with their period recovered | Under 100 bytes | Chosen |

`Extent::from_periodic_runs` finds the period with the prefix function of Knuth, Morris and Pratt, and leaves out the first and last run,
which the segment's bounds may clip. The leader combines the extents without expanding them: level `n` has the offsets with at most `n` copies.
Only segments with a partly served cell take that path. All others stay in the sweep over cells.

Irregular sets have no short form, so a limit remains: 8 MiB per version and node. Beyond it the node names the omitted segments, and their
bytes are `unknown_bytes`, never lost. A stride whose period in groups exceeds half a segment, such as an odd one above 32 kB, counts as irregular.

A copy in memory is readable, so it is not `unavailable_bytes`, on which `cep get --dry-run` and the alert agree. It is no copy either, and has its own figure.

**Tests.** `replication/status_reports_tiled_replicas_as_lost.py`, and `copies_of_strided_replicas_match_a_count_of_each_group`, which compares with one counter per group.
