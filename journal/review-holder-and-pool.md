# Review of the absence list and the connection pool

A model tester that wrote neither tried both on real processes. All figures are single runs of a build with opt-level 1 on a busy machine.

## A worker that is cut off never got the holder's list

`routed_request_waits_for_deleted_file.py` had regressed: the report came, but status 3 needs the holder's own word, and the worker had no path to it.

| Option | Result |
|---|---|
| Take the leader's lost cells as the fact | Rejected by reasoning. They also contain blocked files, and the intact rest of a damaged cell |
| Ask the node of the route | Rejected by reasoning. Lost cells get no route |
| Put the list into each heartbeat | Rejected by reasoning. It would load the slow links of all damaged nodes, although almost no worker needs it |
| A liveness query names the lists that the worker cannot fetch, and the replica asks the node on its heartbeat connection | **Chosen.** Status 3 came 8.3 s after the last byte |

A forwarded list keeps the time of its request, and the replica drops it when a heartbeat has another revision. The worker also asks while its own copy
lists needed bytes. Otherwise a restored file would stay absent for it, and it would ask for no route (`routed_request_misses_restored_file.py`).
The simulator does not model forwarded lists.

## One blocked file flooded a slow disk

The search took a round without a return for a blocked file system. On a busy disk that round was only queued behind the pulls. The earlier rule, to stop
when the origin returns, does not help if the origin really is blocked. `blocked_file_floods_slow_disk.py` has 600 files on a disk with 5 reads per second,
of which a download needs 200.

| Search | Reads of other files | The download |
|---|---|---|
| Before | 490 | 42 files in 120 s |
| A round lasts while stalled reads that preceded it return | 135 | 76.5 s |
| And a blocked call starts one search, not one for each pull of its file | 19 | 47.7 s; its own reads take 40 s |

Slower disks remain an open issue (`very_slow_disk_repeats_reads.py`). No run gave status 3 for a healthy file.

| Time per read | Reads of other files, before and after | Remains |
|---|---|---|
| 0.6 s | Not measured; 75 and 31 | 27 of 80 files in 144 s in one run, and all in 95 s in another |
| 1.5 s | 576; 49 | 11 of 30 files in 135 s, and 9 without any blocked file. d4e35c2 got 6, with 16 reports |
| 4 s | Not measured; 280 | The first round can miss the 3 s in which a return would show the queue. Temporary reports |

There the node's own 16 reads queue for over 5 s. It answers their pulls as blocked, and without a page cache it discards what those reads
return. The remedy would be fewer concurrent reads on such a disk, or keeping a late result for the next pull.

## The script of packets per seal

`deleted_file_multiplies_leader_load.py` failed once under load. A pause of the leader for 3 s reproduces that: the election added about 600 packets to one
of five seals, and the mean rose from 160 to 250, with a limit of 236. The original run left no log, so its cause is inferred. The bug adds packets to every seal, so the script
now takes the median, with the same limit. With the pause it measures 155, and on d4e35c2 562.

## What held

| Attempt | Result |
|---|---|
| 40,000 files: renames, a moved or replaced directory, a mount over one, `chmod -R`, an overflow of inotify's queue | Reported after 14 to 16 s; where the change was undone, withdrawn after 2 s |
| A write through a hard link in another directory; deletions in 20,000 directories | Found by the poll, after up to 96 s and 83 s. The guarantees now say so |
| Six remounts during a download | No report. With gaps of 3 s in every 5 s, temporary reports; all bytes were right |
| Another inode at the path of a timed-out file; a paused and a very slow receiver | New scripts. Complete 3.8 s after the replacement; only the paused receiver lost its connection, after 118 s |
| 6,400 reads and 6,400 streams in 8 threads, half of those cancelled, and 300 further clients | Descriptors and threads were constant, and memory grew by 5 MB |
| Then `fork`, restarts, two changes of address, and the end of the client that had created the pool | All bytes were right. The first read after a silent old address took 1.2 s |
| A revoked credential on a pooled connection, beside another credential | Refused after 10 s; the other was not affected |
| Two clusters with the same version name in one process | Each client got its own bytes |
| `cep replicate` while one of two sources is paused, cut off or slowed, and while the only one restarts or moves | Each copy was complete and right |
| 24 readers of blocked files beside readers of a healthy one, in one client | No error for the healthy file. One stream took 10.5 s in place of 0.3 s, and two small reads 2.4 s |
| Readers of a disk with reads of 3 s beside a healthy stream | The first stream took 7.4 s. With a pool of its own it took 6.0 s, so the shared connection is not the main cause; not traced further |

Not tried: cache fills from a slow replica, which use the same choice as direct reads; a long-lived Rust client.

## Changed tests

| Test | Verdict |
|---|---|
| `hot_region.py` with a credential per reader | Right: the readers stand for processes, and the assertions are the same |
| The two tests of `IdleConnections` | Went with their type. `pool/tests.rs` covers reuse and a connection that its peer has closed. No test covers the idle timeout; by hand, the descriptors were closed within 80 s |
| `interrupted_drain_exhausts_target.py` | The default is the former workload |

A second reviewer read the change of `deleted_file_multiplies_leader_load.py` from the mean to the median of five seals, and accepts it. The workload and the limit
are the same, and the bug affects every seal. The median would miss a regression in only one or two seals, which the mean found if it added 500 packets in all.
