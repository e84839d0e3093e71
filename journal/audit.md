# Audit of the code against its dependencies and its promises

A model that wrote none of the code read all product crates except the planner and the simulators,
and the Python package. It looked for wrong results, lost data, silent hangs, panics on foreign bytes
and unbounded growth under default settings. A second model repeated that later, and also tried the
libraries around the Python package in other versions and file formats.

## Faults of the first audit, all fixed

*Reproduced* means with real processes and the executable from before the fix.

| Fault | Evidence | Fix |
|---|---|---|
| **A sealed version contained files of another version.** A version ID is a log index. After the schedulers lost their log, a new version got the ID of an open one whose parts a running node still had | Reproduced: one file published, two sealed | A seal first has each node discard the publications that the catalog does not list. That also keeps a failed `publish` out of the version |
| **A rerun deleted the user's files without `--overwrite`.** The marker of a partial tree described only its root directory, so a file added in a subdirectory went unnoticed | Reproduced | The marker covers every entry |
| **`get` failed until `OUTPUT.cep/` was deleted**, even with `--overwrite`: it reused its request ID under another credential, for another version with the same digest, or after `rm` and a new seal | The first two reproduced, with status 1 and 2 | The stored request has its owner. The ID is kept only for the same owner and version ID, and another version name is another request |
| A rerun trusted blocks whose fsync had failed. Linux marks such pages clean and keeps them, so they verify, and the next fsync succeeds without writing them | From the semantics of fsync; the test makes a sync fail by other means | A failed fsync truncates the journal to its last synced record |
| A rerun beside an unfinished output waited only 3 s for the schedulers. With a manifest that takes longer to list, it could never resume | Reproduced with a paused scheduler | Only a finished output has the short timeout |
| A replica with other boundaries than the sealed segments exited with 2 | Known | See below |
| `seal` and `publish` waited forever on a node with a blocked disk | Reproduced with a FIFO: no output in 40 s | See below |
| A follower decoded a manifest, and every selection, under the write lock of its state | Known | It decodes before it takes the lock |
| Idle HTTP connections had no limit, and could use up the descriptors of the Raft log | From axum's `serve` | The oldest of 32 is closed |
| A client could not list a version that had been removed and sealed again. fsspec showed an absent directory | Read | The cached version ID is evicted |
| Hashing a large existing output used up the 22 s for the acknowledgement | Read; no test | The registration gets at least 5 s |
| A panic in a transfer made an embedding process wait forever | Read; no test | It reaches the caller |
| `publish` synced only the direct parent of a published file | Read; no test | It syncs all directories above it |

## Faults of the second audit, all fixed

| Fault | Evidence | Fix |
|---|---|---|
| **`read_dataset` returned wrong values without an error** for a NetCDF-4 variable whose only unlimited dimension is not the first, in the file format of HDF5 1.10. `H5Dchunk_iter` of HDF5 2.0 reports its chunks under permuted coordinates | Reproduced. Of 216 combinations of format, maximum shape, filter and allocation time, exactly those 32 differ from `read_direct_chunk` | h5netcdf reads such a variable |
| **zarr-python 2 read an unavailable chunk as NaN.** Its store takes every `OSError` for an absent key. The first audit had read only version 3 | Reproduced with 2.18.7 | While that version is imported, `cat` raises `RuntimeError`. The errors stay `OSError`s otherwise, since callers of a file expect that |
| **A node deleted all its hashes when the scheduler started on an empty disk**, such as an unmounted volume, or when it got another cluster's configuration. The right disk then had a catalog without any holder | Read | It deletes only what the catalog knows as removed, or what has lost its name or ID to a new version. The directory records its authority |
| A node on a scheduler's data directory took the file `identity` for damaged, and overwrote it | Read, after `cep publish` had called that file damaged | A record with a valid checksum that does not decode is an error |
| Any node credential could register any node ID, and deliver the task results that decide what is sealed | Known | A node belongs to the name that registered it, until `cep forget-node` |
| A partial output was renamed before its index, so a kill left a short file that looked complete | The chaos checker: 4 requests in 20,500 faults | The index changes only while there is no output |
| The files of a partial tree were hard links to the payload. After the user had moved the tree and edited a file, a rerun wrote into it | Read | They are copies |
| After a write timeout, a source could write the next response into the middle of a frame. The `select!` arm for failed tasks had a refutable pattern, and tokio disables such an arm at the first value that does not match | Read | The connection ends at the timeout |
| The list of unavailable ranges had one entry per run | 9 million runs took 1.0 GB, and 2.4 s without a progress line | It stays symbolic |
| `cep ls > FILE` on a full disk exited with 0 | Read | Status 1, except for `get` and for a closed pipe |
| `seal --ignore-lost-parts` could drop whole files unnoticed | A caveat in the manual | It requires an expected total |
| `publish` followed links out of the directory silently. With many files it did not sync a target on another file system, and redirecting a link changed the published file | A caveat in the manual | It warns, and records the target |
| `get --dry-run` called a segment available when its only live holder had a part of it | A caveat in the manual | It warns. An exact answer needs a new message to every holder |
| A reversed slice of a curvilinear coordinate selected nothing, and a coordinate `lon` in kilometers wrapped at 360 | The first reproduced | As documented; only degrees wrap |
| `--output new/` created a file named `new`; fsspec's `rmdir` did nothing and succeeded | Reproduced | Errors |
| Each node had one worker thread per core, so 400 nodes and 6,000 workers on 32 cores needed about 31,600 of 32,768 thread IDs | Calculated | A node has at most 8 |
| The estimate of the uplink's rate grew to infinity on a link whose queue always emptied, and never fell again | A unit test | It has a limit |
| The thread that calls `fork` kept its parent's random state if another thread created the runtime | Read; no test | Each thread reseeds in a new process |

Of 88 variants of three selection files, as spreadsheets and people save them, none was misread.
Columns separated by spaces and exact exponents, which `numpy.savetxt` writes, were refused and are
now read.

## Faults of the third audit, all fixed

A third model used the command line and Python on a local cluster, with mistakes and untidy input,
and read the stores, the transport, the proofs and the clients again. All faults but the last two
were reproduced.

| Fault | Fix |
|---|---|
| **A range of longitudes selected its complement** on an unsorted grid such as 0 to 179, -180 to -1, if both bounds were grid values | Such a grid is matched by value |
| **A selection file lost rows silently**: all rows after an unclosed quote in a note or a comment, and a row with a stride and a count of 0 as fillers | Errors with the line |
| **A selection file gained bytes silently**: lines that end in CR and have spaces between columns became one strided range, and a title of two numbers above the header became a range | CR ends a line. The title is an error |
| `read_dataset` took pointwise indexers for an outer product, ignored `sel` on a scalar coordinate, and selected no longitude from `-inf` | Errors; an infinite bound does not wrap |
| `--timeout 1h30` meant one hour and 30 seconds | Only a bare number counts seconds |
| The message for an existing directory recommended `--overwrite` without saying that it deletes all files in it | It says so |
| Comments with two numbers, and the header that `numpy.savetxt` writes, were refused | A row that starts with `# ` is a comment or a header |
| `Client.download(url, "~/x")` created a directory named `~`, and path objects as URLs raised `AttributeError` | Both work |
| A dangling link, a truncated NetCDF-3 header, and an unknown version in `read_dataset` gave errors that named another cause | Their own errors |
| A rerun with `--index` and without a cluster exited with 0 and wrote no index | It writes the index |
| The alert for a missing leader did not fire when no scheduler could be scraped | It uses `absent` |

Of 700 generated variants of one selection, with other delimiters, line ends, encodings, quotes and
titles, none was then misread. 42 were refused, all for a title of several cells without a header.

Two simplifications were rejected. A read cannot pass its real start to its scheduled request: a direct
pull that receives for a minute would use up every deadline. The registration cannot have one minimum
timeout: with 5 s, a read into memory could wait 29.6 s before any scheduling delay, and with 2 s, a
rerun that has hashed a large output would fail during an ordinary election.

## Replicas of a part of a segment

| Option | Assessment |
|---|---|
| Compare the bytes by downloading them, and serve only whole segments | Not built. `publish` would succeed and add no copy, which is worse than refusing |
| Download the rest of the segment into the data directory | Not built. It needs no change elsewhere, but 10 published bytes could copy 1 GiB |
| A new message for a segment's group hashes | Not built. It needs 2 MiB for each GiB, but is one more message for every source |
| **Pull one leaf of each absent group, and the whole of each edge group** | The ordinary proofs yield every group hash. With the part's own hashes they must fold to the root |

The node then has the segment's whole tree, and announces the absent groups as it does damaged ones,
so the planner needed no change. Groups that the part covers are never pulled, which lets a copy
of exactly a corrupt range repair the only holder's damage.

In one run of a test build on a loaded 32-core virtual machine, 150 MB of a 629 MB segment became a
replica in 0.7 s, with 22 MB pulled and 2.4 MB stored. With the first holder paused, that range
was delivered in 0.2 s, and the rest was reported as unreachable after 22 s.

## Blocked disks

A fixed timeout would fail a seal that has to hash a changed terabyte. The node instead records the
time of each step (a read of 256 KiB, a fingerprint, an index file), and fails a task after 60 s
without one. A single fsync can take longer on a slow disk, so the timeout is an option. The blocked
operation keeps the writer's lock, and later tasks fail within seconds without using a thread.

## Checked without a finding

| Subject | What was compared |
|---|---|
| openraft | A purge waits for its snapshot (`Command::condition`). Truncation and purge are not awaited, but pass through the queue of the appends. Files are rewritten and synced at every start. A failed write stops the log. Votes and pre-votes pass the recovery rule in both directions |
| rustls | The custom verifier checks the chain, the expiry and the handshake signature. Roles are checked at both ends for the negotiated service. Resumption is off |
| tokio | Frame reads and flushes keep their state outside the future. A `Notified` is created before its condition is checked |
| blake3 | The flags and block counts of `hash_many` are those of a keyed root hash of one chunk |
| fsspec, zarr | The inherited methods that turn any `OSError` into absence are overridden. Only errors about a path become fill values |
| Peers' bytes | Decoders validate before they construct. 3,000 random block requests, with leaves up to the largest index and invalid anchors, caused no panic in a holder or a relay; that is now a test |
| Paths | Names are validated at publication, in the manifest and by the worker. A file that is also a directory fails the seal |
| Order of fsync and rename | Worker outputs, node indexes, the Raft log and snapshots, configuration files |

## Left as they are

- Credentials cannot be revoked, and last 10 years by default. A shorter default would stop a cluster
  whose operator never renews them; `--valid-for` is the remedy.
- All hosts with the `node.toml` of `cep init` have one name, and can act for each other.
- `--overwrite` deletes a directory with all files in it. The option's help and the manual say so.
- A single line of text before the first range of a selection file is a title, even if it is also
  the name of a file.
- A single scheduler cannot distinguish a damaged last log record from a torn one.
