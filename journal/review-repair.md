# Review of automatic repair

No sequence was found that deletes the last copy.

## What broke

| Defect | Evidence before the fix | Fix |
|---|---|---|
| Nodes that refuse every copy (full, or on tmpfs) blocked a repair if they were preferred. A job tried three nodes, and their failures expired before the retries had reached all | `refusing_nodes_prevent_repair.py`: no copy after 100 s beside 24 such nodes | A node's first refusal within a minute does not count as an attempt |
| Each attempt of each batch logged a warning, and a lack of nodes logged none | The same script | One warning a minute for each node, and one for the lack |
| A copy of `cep replicate` was deleted if it got the binding number of a repair copy that the catalog still recorded, as after an old disk | `a_requested_copy_that_reuses_the_number_of_a_repair_copy_is_not_deleted` | The node marks the copies of repair with `N.repair`, and deletes no other. The first fix had the leader forget the record, which its failure could prevent |
| A deletion that had to fail made its witnesses hash their files at each retry, without end | `needed_copy_causes_repeated_hashing.py`: 4 times the file in 16 s | The witnesses first report what they know |
| A node could not delete a surplus copy if it could not write its record of damage, as on a full disk | `a_deletion_needs_no_free_space` | The record is written after the deletion if need be |
| A copy whose segments were all removed before it was recorded could never be released | `a_copy_without_used_segments_is_not_recorded` | It is not recorded |

## What held

- Without the witnesses' checks, `a_lower_target_deletes_neither_requested_copies_nor_the_last_intact_one` fails. Without the outage limit, the test of an outage fails.
- Unit tests now cover each condition of `ReleaseCopy`, a deletion that a check, a restart or another preparation voids, and one that a crash interrupts.
- A mount and a stream, with and without an agent, read on while their repair copy was deleted, their publisher died, and the only copy moved to a third node and back.
- The chaos episode `repair`: 10 episodes in 4 clusters without a violation. One run without the witnesses' checks passed too, since the survey also protects the last copy. It is not among the default ones, because the number of those selects the episodes of CI.
- By reading only: a deposed leader, a restored catalog, a drain or replication during a deletion, shared files and volatile copies as witnesses, chains, and a seal that not all holders have announced.

## What remains

- A repair copy displaces a damaged or shared published copy on its node. After its deletion, that node no longer holds the segment.
- No test separates hashing a witness from asking it, since a node notices a rewritten file by itself.
- The records of repair copies on a forgotten node stay in the catalog until their version is removed.
