# Write errors and locks on shared file systems

Nothing here was run on NFS, Lustre, GPFS or DVS. The tests imitate them with a preloaded library,
`crates/cep/tests/cluster/filesystem_faults.c`.

## Write errors

**Problem.** A tree download on sshfs exited with 0 and corrupt files after one `EDQUOT`. The store
opens a file per write and dropped the descriptor, which ignores the result of `close`. The later
fsync used a new descriptor, and the error had been consumed.

| Option | Verdict |
|---|---|
| Keep every file open until its fsync | Not taken. The number of descriptors would follow the number of files per sync interval |
| Hash the output again at the end | Not taken. It reads the page cache, which still has the lost pages |
| Check only the `close` after a write | Not enough. The error may concern an earlier block that is already in the journal, and a relay's read-only `close` can consume it |
| Check every `close` of a tree, and let any failure fail the next sync | Chosen. A failed sync already removes the unsynced journal records |

The audit of the other write paths found three more instances:

- `fs::write` and `fs::copy` close unchecked: the request file, partial trees, and a node's copy of
  its hashes. The publisher's hash file was neither synced nor checked.
- `syncfs` replaced fsync above 64 files, or 256 in `publish`. It reports no writeback error before
  Linux 5.8 (`sync(2)`), and an ordinary FUSE server never receives it. It is now trusted only on
  ext4, XFS, Btrfs and tmpfs from 5.8. Elsewhere 16 threads fsync each file. That cost is unmeasured.
- A FUSE server need not implement fsync. `sync_file` therefore also closes a duplicate descriptor.

Credential files keep their plain fsync of the writing descriptor, which `close(2)` recommends.

**Wrong guess.** The first version of the test library failed any `close`, even of a file that had
been flushed and not written since. No file system loses data then, and no program can handle it.

## Locks

**Problem.** `flock` returns errno 524 on DVS, and on GPFS excludes only processes of one host.

| Option | Verdict |
|---|---|
| A lock file with `O_EXCL`, or `mkdir` | Not taken. A crash leaves it behind, and another host cannot tell if its owner lives |
| `F_SETLK` | Not taken. It belongs to the process: two Python threads would both get it, and any `close` of the file ends it |
| `F_OFD_SETLK` alone | Not enough. On a local file system it does not see the `flock` of an earlier cep (`flock(2)`) |
| Both | Chosen |

NFS and SMB emulate `flock` with a byte-range lock, so the two kinds interact there. If the second
call conflicts, the first lock is therefore dropped and the second tried alone. That needs no list
of file systems. Lustre with `noflock` has neither kind, and gets an error with the remedy.

## Reuse of an output path

The lock ended, and an unused state directory was removed, when the last task dropped the store. That
could be after `download` had returned. The stale owner then locked its own deleted file, which always
succeeds, and removed the next call's directory. `Transfer::shutdown` now closes the store, and a
released lock never touches the directory again. A cancelled future cannot wait for its blocking
threads, so a new transfer waits up to a second for the lock.
