# C6: concurrent Python reads exhausted the descriptors

**Found by.** The model tester `core`.

**How it showed.** 32 threads that read from 140 holders got EMFILE at the default limit of 1,024.

**Cause.** Each scheduled request has up to 64 connections of its own.

**Fix.** The binding raises the soft limit to the hard one, as servers do. A client also has one slot for every
256 descriptors. While none is free, reads into memory join one request of up to 1 GiB, which starts after at most 1 s even without a slot.
Each request keeps all of its 64 sources, so no report is hidden.

**Failed attempts and alternatives.** A limit on concurrent requests was rejected on paper: reads would queue behind
those that wait for a dead holder, and miss their 30 s.

A second attempt was undone. The receivers of a process divided a quarter of its descriptors, with 4 to 64 sources each.
All 64 reads then passed, but the model tester `check-python` showed that slow holders occupy such a share for good: deleted
files were not reported after 60 s instead of 18 s (W9, `python/busy_sources_hide_deleted_file.py`). Pings of 30 paused holders also still
used up the descriptors. A missing report is worse than an error that names its cause.

**Cost.** Child processes inherit the higher limit. Without a free slot, a read and its report take up to 1 s longer.

**What remains.** Streams and downloads have requests of their own, as do slow reads that start over 1 s apart. Only connections that requests share
would bound those, and the detector takes the errors and the activity of a connection as the evidence of one request.

**Test.** `core/concurrent_reads_exhaust_descriptors.py` and `core/concurrent_reads_exceed_hard_descriptor_limit.py`, of whose 64 reads 53 had failed.
`core/concurrent_streams_exceed_hard_descriptor_limit.py` is expected to fail. Its 32 streams were still stalled after 70 s, and had logged running holders as unavailable.
A worker now closes its unused connections after such an error (`lack_of_descriptors_closes_only_unused_connections`). In one run, 58 of 64 calls then
succeeded, 6 raised an error that names the cause, and none logged a report. The model tester `check-routes` showed that this is partial (AK4): 64 streams
from 60 holders completed, but took 48 s and logged 23 false reports.
