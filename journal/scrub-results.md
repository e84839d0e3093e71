# A result for each copy, and status 3 only for facts

## Problem

One blocked file failed the task of its whole batch, and the command listed every byte without a report as unavailable: 50 files for one. The same inference gave status 3 for a holder that
no target could reach, or whose data directory was blocked.

## The command

A report has three results for each group: verified, damaged or untested. Bytes are lost only if each holder has said that it lacks them, or its lease has expired. Everything else that was not
obtained is untested, and gives status 4. A drain does not hash its source: after its last pass it asks the holders what they know, which the target's pulls have made them find out.

The retries take 15 s and a lease 20 s, so a holder that was killed just before the command would give status 4. Longer retries would delay every other failure, such as a full disk. The command
instead waits for the lease only while a holder of an incomplete batch has no session. It first took the lease from the leader alone, which [the review](review-copies.md) corrected.

A file that has blocked for `--disk-timeout` is a fact, as it is for a download, and is listed as damaged.

## The node

| Option | Result |
|---|---|
| Skip the files on the holder's absence list | A scrub is often the first reader, so the list is empty. It is used only to skip files that have already timed out |
| Split a failed batch in the command | Each halving costs a timeout: 6 minutes for one file among 50 |
| Start another thread whenever a check stalls for 1 s, as the monitor does | On a serial disk with reads of 2 s, a thread is added for each read, until the queue exceeds the timeout. The scrub would cause its own false status 3 |
| One thread, which continues after each timeout | A hung file system takes a timeout for each file |
| One thread, and 16 times as many after each timeout (chosen) | A slow disk never gets a second thread. The threads of a round share one clock, so one that waits behind another does not time out. 256 blocked files take three timeouts, and the rest is untested |

These options were compared by reasoning, and only the last was built.

## A wrong guess

The wait for leases first ran only after the retries had failed. But a scrub skips a node that was drained and stopped, so it ended at once, within that node's lease, and gave status 4 for a
damaged pinned copy. Two existing tests found that. The wait now applies to every batch with bytes that have no intact copy.

A scrub that had timed out also kept its copy's lock, and its path counted as blocked, after the operator had replaced the hung mount. A remount now abandons both.

The drain that did not end in `blocked_scrub_never_times_out.py` is traced in [the review](review-copies.md).
