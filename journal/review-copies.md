# Review of drain, replicate and scrub

A model that wrote none of the code checked the three commands against "status 3 only on a fact". Each finding has a script that failed first.

## The drain that did not end

`blocked_scrub_never_times_out.py` had failed in seven runs and passed in 53. The guess was a stalled disk, since only the drain syncs.

| Experiment | Result |
|---|---|
| 1 s of delay in each sync of the target | The drain took 47 s in place of 20. Nine syncs commit one copy, and each pass without a byte synced two empty files |
| 8 s of delay | The original symptom. It seemed to confirm the guess, but the trace had no sync at all in 120 s |
| 20 runs without a delay, with 0 to 300 ms between the two commands | One hung. The target waited for its first pull, and the source had a thread in that read |

The script mounts its file system after the node's start. The node looks at the mount table every 250 ms, and then forgets the calls on paths with
a new mount, since they wait for a former file. In the hung run the read began 230 ms after the node's start, so it was presumably forgotten although it was on the new mount.
A forgotten call never counts as blocked, so its pull got no answer, while the connection answered probes. A copy awaits such a source without a limit.
The hang thus needed a fast start, not a slow disk. Any remount in the first 5 s of a blocked read had the same effect (`remount_during_read_hangs_drain.py`).

| Option | Verdict |
|---|---|
| Poll the mount table before each call | A system call for each read, and a true remount still hangs |
| End only the waits for the forgotten path | A later read of that inode queues behind the forgotten span in the device's elevator, and hangs in its turn |
| Count the forgotten calls. A change ends every wait as untested, and replaces the devices' queues (chosen) | The count is read under a lock that the wait already takes. Slow reads of healthy files are pulled once more, after a rare event |

## Other findings

| Trigger | Result | Fix |
|---|---|---|
| A holder reaches only followers, which cannot connect to the leader | Status 3 for a running holder | The commands ask the replicas that they are connected to, as a worker does |
| The sync of a restored file exceeds `--disk-timeout`, and no read is slow | Status 3 from a scrub, while a download succeeded | A check that is given up in a sync is untested |
| Only a scrub has found a file blocked | `cep status` counted it | The file enters the absence list |
| A check times out, and then resumes | The file stayed timed out until all of it was hashed. In the absence list, that would have failed downloads | Each thread has a clock, and the entry ends at its next step |
| Slow syncs, and a source that lacks the bytes | Two syncs of empty files in each of five passes: over 60 s at 15 s each, now 15 s | No sync without a byte |
| A long outage of the source, and a target without space for a second copy | Status 1 in every rerun | It then pulls only the missing groups, into a sparse file. Discarding the incomplete copy could lose the last copy of those bytes |

A holder that is cut off from the leader alone gave status 0 before too, as it tunnels through a follower. So does the worker that renews its lease.

Lost bytes together with undecided ones give status 4, and both are listed. That is right: status 3 has always promised that all other bytes were copied.

## Tried without a finding

Fifteen seeded runs drained all three holders of a file at once, beside a scrub. Two holders were slow and had ten damaged groups each, and the third was blocked.
Four kills or pauses hit the sources, the targets or the leader. In five runs one group was damaged on both, and every command exited with 3.
In the other ten the drains exited with 0 and the scrub with 1, and the targets alone served the right bytes.

## Not fixed

- A check that repairs stored hashes syncs them. If that sync lasts for `--disk-timeout`, the file counts as timed out until it returns. This was read in the code, not run.
- Each task syncs the two indexes of a pinned copy on its node again, which slows the retries on a stalled disk.

## Changed tests

`interrupted_drain_exhausts_target.py` now also downloads the file from the restarted target alone.
