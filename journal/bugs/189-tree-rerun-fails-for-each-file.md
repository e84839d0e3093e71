# After a full disk, a tree download failed once more for each file

A tester, which is a model, found it. A tree of 50 files needed 16 reruns.

**Cause.** A rerun consumed the old writeback errors only of the files that had journal records. The failed run had removed the records of the others.

**Fix.** A rerun syncs every file of the payload before it writes, each by itself if a sync has failed.

**Tests.** `tree_rerun_fails_once_for_each_failed_writeback.py`.
