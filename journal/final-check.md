# The final check without a second hash

## Problem

[K55](bugs/k55-modified-payload.md) hashes every payload again before its rename. That was 19% of a dense download's
profile and a serial phase of 14% of its time. An output larger than the page cache was read back from the disk.

## Options

| Option | Result |
|---|---|
| Hold a write lease, and hash only if it is broken | 2.39 to 1.85 CPU s/GB in a prototype. Rejected: a process that is stopped, as by Ctrl-Z or a Slurm suspension, cannot release it, so each `open` of a backup or a `grep -r` waits for `lease-break-time`, 45 s. A running one needs a polling thread or a signal, and still fails each `open` with `O_NONBLOCK` |
| Timestamps | The worker's own writes hide those of others |
| inotify | Its events have no process ID, so a `truncate` by path looks like the worker's write. Its instances, 128 per user by default, are also needed by other programs |
| **fanotify, and a lease for two system calls** (chosen from 8 MiB) | Events have the process ID, and unprivileged processes may use it since Linux 5.13. Equal events merge, so no thread reads them. A group costs 0.08 ms to create and 0.2 ms to destroy |
| **GMAC of each write** (chosen otherwise) | The payload is still read again, but without the journal's records and at 0.03 s/GB in place of 0.25 |

A write through a mapping has no event. Its writer has an open file, however. When that ends, `FAN_CLOSE_WRITE` is queued
before the inode's count of writers falls. So the check first takes a lease and returns it, which fails while a writer exists, and then
reads the events. An earlier writer is covered in the same way, so a resumed download needs only the mark before it verifies its
blocks. A forked child that shares a descriptor either does nothing, or causes a needless hash. Relays read through the worker's descriptor.

Each block has its own *evidence*: the monitor, a checksum, or neither. Any doubt leads to the Merkle tree, which alone finds the damaged groups.

Events name the process, and a thread only with `CAP_SYS_ADMIN`, so a write by another thread of an embedding program looks like the worker's.
Only `cep get` therefore has a monitor ([review](review-data-path.md)). A file with several links has none either. Files below 8 MiB have no mark: each keeps an event in a queue of 16,384, and a
mark on their directory would miss writes through a hard link.

## Gain

CPU seconds per GB of the worker, to tmpfs, in consecutive runs on a busy machine, with this change alone:

| Request | Before | After |
|---|---|---|
| Dense | 2.07 | 1.63 |
| Runs of 5,800 B | 3.02 | 2.21 |
| Runs of 640 B | 6.96 | 5.40 |
| 50,000 files of 4 kB (checksums) | 12.3 | 11.1 |

## Limits

- `fs.fanotify.max_user_groups` is 128. Further workers of that user use checksums.
- Without a monitor, a block whose bytes are not contiguous in the output, and a resumed block, are hashed as before.
- A reader that has a single-file payload open at the end makes the lease fail, and costs the full hash.
- The lease can still delay an `open` if the worker is stopped between its two system calls.

**Tests.** `crates/cep-store/tests/worker/final_check.rs`; `worker/final_check_blocks_or_misses_other_programs.py`.
