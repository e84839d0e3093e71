# The holder diagnoses its own disk

## Problem

A worker inferred the state of a remote disk from pull replies: it sampled files, shared deadlines between them, and took any
returned call for a recovery. Five known issues came from that, and each earlier fix had added a rule to the worker
([K32](bugs/k32-blocked-files-hide-healthy-file.md), [Z4](bugs/z4-blocked-disk-late-reports.md),
[AF2](bugs/af2-healthy-file-withdraws-report.md), [AP8](bugs/ap8-slow-read-error-reported-late.md)). The node now keeps one list,
says which entries are final, and the worker only copies it. `docs/architecture.md` has the entries.

All figures are single runs of a build with opt-level 1 on a busy machine. "Before" is the release build of d4e35c2.

| Script in `tests/faults` | Before | After |
|---|---|---|
| `slow_read_error_is_reported_late.py` | No report in 45 s | 17.7 s |
| `deleted_file_among_many_is_reported_late.py` | 2 of 12 files in 35 s | All after 13.8 s |
| `healthy_files_delay_report_of_blocked_files.py` | Partly withdrawn; complete after 79 s | 22.9 s, and it stays |
| `cached_read_withdraws_report.py` | Intermittent; 17.3 s in this run | 22.7 s |
| `blocked_files_exceed_thread_limit.py` | The healthy file is reported | It is delivered |
| `remounted_disk_stays_blocked.py` | Never completes | Complete 5.2 s after the remount |

## Finding the other blocked files

Only its own read shows that a file is blocked, and such a read keeps its thread. A worker's pulls find about 8 files per 5 s.

| Option | Result |
|---|---|
| The planned rule: when a file system blocks, list all its files as untested, and remove each only by its own read | Rejected by reasoning. It does not say when a file system blocks. If one file suffices, 60,000 healthy files on a hard disk are reported for 10 minutes, also after a spin-up |
| A fixed number of concurrent tests, until 256 succeed in a row | Rejected by reasoning: too slow for a blocked disk, or too many seeks for a slow one |
| A branching search: 16 reads, and 16 more for each that has not returned when the round has been quiet for 1 s | Built. It covers a file system on which over 1 in 16 files blocks, and otherwise dies out. But a disk with 4 reads per second that stalls once for 7 s got a read for each of its 120 files: 233 reads in place of 126, the longest 31.9 s, and the requests took 65 s in place of 38 |
| The same, but a round without any return lists the rest as untested and pauses for 2 s, and the search ends when nothing is blocked | **Chosen.** 146 reads, the longest 9.6 s, and 42 s. The early entry starts the worker's 12 s, which buys the time for the pause |

The wrong guess in the third row was that a quiet round means a blocked disk. It also means that the search's reads are queued
behind those of the pulls. A late return of any queued call shows that, and already restarted the clocks of the calls behind it.

So "only its own read removes an entry" holds for `Damaged`, but not for the other two. `Blocked` ends when the queue ahead of the read
advances, and `Untested` when the search ends. Otherwise a recovery could not be withdrawn within 10 s.

Half of each round follows the blocked file, since its reader needs those next, and half is spread over the version. A random sample alone
misses 100 adjacent files among 60,000.

A file that stays blocked on such a disk needed [two more rules](review-holder-and-pool.md#one-blocked-file-flooded-a-slow-disk).

**Cost.** On hierarchical storage, a recall of over 5 s recalls 16 further files, and one of over 8 s up to 256 more.

## Threads

The limit stays: 2,048 blocked reads, or a quarter of the thread or descriptor limit. A call keeps one descriptor of its own, not two, so
the share of the descriptors rose from an eighth to a quarter, and that of the open files fell from a quarter to an eighth. That, and
not the search, is why `blocked_files_exceed_thread_limit.py` passes. Beyond the limit a healthy file is still reported, but as
untested, which never gives status 3. `untested_file_ends_as_unavailable.py` tests that.

## Read errors

The review proposed that `EIO` marks its groups as damaged at once. A read has up to 256 groups, and `Damaged` is final: if finding the bad
one takes over 12 s, intact bytes would end a request with status 3, and a drain would call them lost. They are therefore untested
until the monitor has read each alone. Before, the node read a bad sector four times before it retired the group: for the pull, for its
repetition, for a run of 16 groups, and alone. Now it is twice, and the entry has no gap between them.

The first attempt only remembered a failed prefetch in the open file, so that the pull's own read failed at once. With a sector that takes
7 s, the report came after 27.7 s, and after 32.9 s behind a page cache. The waiter of a prefetch is often not the pull that needs the sector,
and the read-ahead of each neighbor read it again, so the entry had gaps that restarted the worker's 12 s. Now the prefetch itself marks
its groups, and skips those that are marked. Both reports come after 17.7 s.

**Cost.** Groups are tested in order. Behind a page cache the kernel reads the sector twice, so the intact rest of that 1 MiB was reported,
unconfirmed, for 6 s. A disk on which every read fails slowly ends a request with status 4, since most groups stay untested.

## A read that never returns

After `umount --lazy` and a new mount at the same path, the old reads stayed blocked, and so did their paths, until a restart. With a final
entry that would be a wrong status 3. Repeating the read does not help: each repetition before the repair also keeps a thread for good.
The node polls `/proc/self/mountinfo`, which accesses no file system, and forgets the calls on paths whose mount ID has changed. It does the
same when its monitor finds another inode at a path. A check that is blocked on the old mount still keeps the lock of its one segment.

## inotify

[AA3](bugs/aa3-deleted-file-among-many.md) rejected directory watches since they find "no truncation". That was wrong: they report it as `IN_MODIFY`.
They do miss the move of an ancestor, so those are watched too. After an overflow or a moved directory, the node builds its watches again and
compares 25,000 local files per step. A node with at most 250 segments takes no inotify instance, since one step of the poll covers them,
and a user has only 128 by default.

With 5,000 files per step, 75,000 deleted files among 150,000 were reported after 39.6 s, and with 25,000 after 19.3 s (that run also has the
list's shortcut for intact segments). Each step visits all files that are known to be missing, so many small steps cost quadratic time.

## Revision

Reasons that concern no segment of the node do not change the revision. With `Unready` in it, every open publication would have made all
workers of all versions connect to that node.

## The connection limit

The ping reply no longer says that a node is full ([C7](bugs/c7-connection-limit.md)). Without that hint, 240 of 300 workers reported a node with 48
connections temporarily. With the leader's admission of receivers none did, in three runs. Without a leader it was not measured, and such
reports are likely. The remedy would be a refusal before the handshake that counts as an answer.
