# C6: concurrent Python reads exhausted the descriptors

**Found by.** The model tester `core`.

**How it showed.** 32 threads that read from 140 holders got EMFILE at the default limit of 1,024.

**Cause.** Each scheduled request has up to 64 connections of its own.

**Fix.** The binding raises the soft limit to the hard one, as servers do. With a hard limit of 1,024 the cause remains;
that needs connections that requests share.

**Failed attempts and alternatives.** A limit on concurrent requests was rejected on paper: reads would queue behind
those that wait for a dead holder, and miss their 30 s.

A second attempt was undone. The receivers of a process divided a quarter of its descriptors, with 4 to 64 sources each.
All 64 reads then passed, but the model tester `check-python` showed that slow holders occupy such a share for good: deleted
files were not reported after 60 s instead of 18 s (W9, `python/busy_sources_hide_deleted_file.py`). Pings of 30 paused holders also still
used up the descriptors. A missing report is worse than an error that names its cause.

**Cost.** Child processes inherit the higher limit.

**Test.** `core/concurrent_reads_exhaust_descriptors.py`.
`core/concurrent_reads_exceed_hard_descriptor_limit.py` is expected to fail: 53 of its 64 reads did.
