# C6: concurrent Python reads exhausted the descriptors

**Found by.** The model tester `core`.

**How it showed.** 32 threads that read from 140 holders got EMFILE at the default limit of 1,024.

**Cause.** Each scheduled request has up to 64 connections of its own.

**Fix.** The binding raises the soft limit to the hard one, as servers do. The receivers of a process also divide a quarter of
that limit equally, with at least 4 sources each (`pull/descriptors.rs`).

**Failed attempts and alternatives.** A limit on concurrent requests was rejected on paper: reads would queue behind
those that wait for a dead holder, and miss their 30 s.

**Cost.** Child processes inherit the higher limit. Under a low one, requests reconnect more often: the script took 32 s
instead of 23 s, in one run each of a debug build.

**What remains.** Pings are not shared. With 20 of the 140 holders paused, the process ran out of descriptors, although all
32 reads raised the right ranges within 23 s. With 20 killed ones it used 608. Fewer pings could report a running holder.

**Test.** `core/concurrent_reads_exhaust_descriptors.py`.
53 of the 64 reads of `core/concurrent_reads_exceed_hard_descriptor_limit.py` failed without the division.
`core/pings_exhaust_descriptors.py` is expected to fail.
