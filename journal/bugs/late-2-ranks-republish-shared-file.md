# Two ranks publish an unchanged shared file in turn

**Found by** a tester, which is a model. Two ranks have equal copies of a static file, and one writes its copy again. Each later step then has a new segment for it,
and repair pins that: 50 MB after 7 steps, against 14 kB. No byte is wrong.

**Cause.** `--skip-unchanged` inherits only a segment that the node serves, which [prevents a loss](skip-unchanged-inherits-superseded-copy.md). The rank that has
published last omits the file, so the other one supersedes its segment.

**Fix.** The seal [knows the omitted files](skip-unchanged-alternates-conflicting-ranks.md), so it sees that one rank has published what another has inherited. It records those segments,
and no publisher omits them in the next step. All ranks then hold one segment again, at the cost of one further publication of the file.

| Other option | Why not |
|---|---|
| Inherit an equal root whose segment has a live holder | That holder's file may be deleted, which is the loss above |
| Drop the equal file from the layer | The rank that wrote it would hash it in every later step |
| Add the file to the parent as a replica | A publication that then fails would leave a copy that counts |

**Test.** `ranks_republish_shared_file_forever.py`.
