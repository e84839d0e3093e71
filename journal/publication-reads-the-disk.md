# Publication compares the page cache with the disk

Status 0 of `publish` must mean that the disk has the bytes, also if another program has received the error of their writeback (bug 119).

| Option | Result |
|---|---|
| Records of failed syncs, as before | They know only the syncs of cep |
| Look for unwritten extents with `FIEMAP` | Would miss a failed overwrite, and not every file system has it. Not tried |
| Hash only what the disk has | Would publish zeros for the lost pages, silently |
| Evict the pages, and read them again | Detects the loss once. The repeated command would then publish the zeros |
| Hash the cached bytes, and then the same bytes with `O_DIRECT` | Chosen. It fails until the file is written again, and keeps the cache for the first readers |

A part of which a local file system caches no page is read once. If the inode was evicted, the lost pages are gone, and cep publishes what every reader of
the file gets. No program can tell that from the intended content.

The times of `cep publish` for cached files on ext4, in seconds, from three alternating runs. The machine was loaded, and the new code was an optimized
development build, so the differences are upper bounds. The seal did not change.

| Input | Before | After |
|---|---|---|
| 20,000 files of 4 KiB | 0.47 to 0.52 | 0.74 to 0.77 |
| One file of 1 GiB | 0.18 to 0.24 | 1.10 to 1.23 |

So the disk's speed now bounds the publication of cached files, as it did that of others. On a rotating disk, each small cached file costs a seek.
With `--skip-unchanged`, a step that adds one file to those 20,000 took 0.32 to 0.40 s.
