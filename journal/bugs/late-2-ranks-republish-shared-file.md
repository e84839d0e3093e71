# Two ranks publish an unchanged shared file in turn (open)

**Found by** a tester, which is a model. Two ranks have equal copies of a static file, and one writes its copy again. Each later step then has a new segment for it,
and repair pins that: 50 MB after 7 steps, against 14 kB. No byte is wrong.

**Cause.** `--skip-unchanged` inherits only a segment that the node serves, which [prevents a loss](skip-unchanged-inherits-superseded-copy.md). The rank that has
published last omits the file, so the other one supersedes its segment.

**Options, neither built.** Both ranks could publish once more in the same step, but a rank cannot tell when to stop without the parent's placement. Or a rank could
inherit an equal root whose segment has a live holder, which needs that placement too. The check stays, since the loss was worse.

**Test.** `ranks_republish_shared_file_forever.py`, an expected failure.
