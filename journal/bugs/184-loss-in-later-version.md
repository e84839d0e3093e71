# 184: a large read reported a loss in its second version late

**Found by** a tester (a model).

**How it showed.** The report came after 90 s: the time of the first version, plus 20 s.

**Cause.** The requests of a large read run one after the other, and nothing watched the later ones.

**Fix.** The monitor of `iter_blocks` watches the versions of all later requests. Starting all requests at once would multiply the window by their number.

**Tests.** `loss_in_second_version_is_reported_late.py`.
