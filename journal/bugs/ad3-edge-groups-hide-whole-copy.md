# A newer replica of edge groups hid a node's whole copy

**Found by.** The model tester `check-seals`. It is a regression of AC4.

**Symptom.** `cep replicate` pinned a segment that the node had in an intact published file.

**Cause.** A check skipped the older copy because the newer one served its groups, although those no longer counted.

**Fix.** Both decisions use the same set of groups.

**Cost.** A check reads that older copy too.

**Tests.** `nodes/edge_groups_hide_whole_copy.py`.
