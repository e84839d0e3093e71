# A child that was forked during a dataset read blocked

**Found by.** The model tester `clients`.

**Cause.** It inherited a held lock: that of an output, or the class-wide one of `cached_property` before Python 3.12.

**Fix.** Each process has its own locks of an output, and cached properties have none.

**Test.** `python/fork_during_dataset_read_hangs_child.py`.
