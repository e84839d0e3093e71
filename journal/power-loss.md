# Checking every fsync against a power loss

**Problem.** A killed process keeps its page cache, so neither the chaos checker on one machine nor the simulator notices a missing `fsync`.
Two scripts outside the project had found no violation on commit d4e35c2. Since then the output writer was rewritten, and updates, children,
`--appendable` and repair have added files whose order of syncs matters. Nothing showed that those scripts could fail at all.

## The method

Each process has a loop device. `FS_IOC_SHUTDOWN` without a log flush drops what it has not synced, and the device is mounted again.

| Choice | Options | Result |
|---|---|---|
| File system | ext4, ext4 with `fast_commit`, XFS, Btrfs | In a probe, a rename was followed by the `fdatasync` of a file in another directory, and by the shutdown. The first three kept the rename, since one commit covers all earlier metadata. Only Btrfs lost it, so it is the default |
| Crash points | A random sync, as before, or each in turn | An operation has 10 to 40 syncs and renames in all processes together, and a case takes 1 to 2 s. So all are tried |
| After the crash | Restart at once, or cut the power first | Both. The first finds a rerun that trusts unsynced pages, and the second a wrong order of syncs |
| In CI | The 22 cases without a crash take 30 s | No. The shutdown of Btrfs needs a recent kernel, so the scripts are in the suite `idle` |

The 22 operations are in `tests/faults/harness/durable_operations.py`. The agent's disk cache has no durable state: its case checks the task's
output, and that no file of the cache is left.

## Results

There was no violation. A *case* is one operation with at most one crash, and one or two power losses of all disks.

| Run | Build | File system | Cases or rounds |
|---|---|---|---|
| Each sync and rename of all operations | 48169c7 | Btrfs | 973 |
| Updates, `--overwrite`, `--appendable` and repair again, after changes to them | With assertions, at bb2e849 | Btrfs | 362 |
| 11 operations | The same | ext4 with `data=writeback` | 447 |
| 6 operations with three schedulers | The same | XFS | 200 |
| Random sets of 9 disks under load, 4 minutes on each of 4 file systems | 48169c7 | All | 284 rounds; 1,855 power losses of a disk, each of which lost an unsynced control file |

## Whether the checks can fail

`OMITTED_SYNC` makes the syncs of some paths do nothing. These runs had no crash, and were on Btrfs.

| Omitted syncs | Noticed as |
|---|---|
| The scheduler's `log` | The sealed version does not exist |
| Published files; `N.parts`; `N.hashes`; `N.preserved-INDEX` | The seal fails, or 64 KiB have no copy |
| `pinning.data`; `N.segments` and `N.mirror` | Confirmed copies are damaged, after `replicate`, `drain` and repair |
| `payload`; the two directories of an output | The output is wrong, absent or the old one |
| `journal`; `request` | `cep verify` fails. Under load, durable bytes are sent again in the second round |
| The index of a packed output; the output's parent directory | The index is missing |
| The files of `incoming/` | Not noticed, and not needed after a confirmation: the node has copied them by then |
| `OUTPUT.cep/` alone; all directories of a node | **Not noticed** |

Btrfs makes the name of a synced file durable too, and apparently also its rename. So the syncs of a node's directories are checked only by reading
the code. Finding those needs a file system that keeps nothing but what POSIX promises, such as a FUSE model.

## Wrong guesses

- The first sweep of `cep rm` had 7 cases, because the nodes free their copies later than 0.3 s after the command on a loaded machine. With
  `CRASH_WINDOW_S=3` it had 49.
- A pattern for `index.json` omitted nothing, since the index is synced under a temporary name.
