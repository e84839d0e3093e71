# The mount and the gateway

Outside Python and Rust, no program could read part of a file. One level of 16 NetCDF files with `ncks` needed a download of 546 MB,
where nginx sent 11 MB. `cep-vfs` has what both front ends share, on the public `Client`.

## The page cache turns a loss into zeros

The plan was to let the kernel cache pages, and never to answer with a short read. Both cannot hold. A `read` through the page cache
that has copied one page and then meets `EIO` returns short, whatever the file system replies. libnetcdf's `px_pgin` fills a short
read with zeros. With the holder of the second half of a NetCDF-3 file of ones killed:

| Mount | `ncks` 5.1.4 (libnetcdf 4.9.0) and conda-forge's (4.9.3) |
|---|---|
| Page cache | `1 1 1 0 0 0 0`, exit status 0 |
| Direct I/O | "Input/output error", exit status 1 |

A first trial showed no difference, because its boundary fell into the first page of the library's 8 KiB block.

So files are opened with `FOPEN_DIRECT_IO`: a call of up to 1020 KiB is one request, and fails whole. Larger calls are split by the kernel, and need
[more](review-mount.md#options-for-the-split-read). The price is a cache in the process, a context switch for every `read`, and no `MAP_SHARED` before Linux 6.6
(`FUSE_DIRECT_IO_ALLOW_MMAP`). `--page-cache` is the other design. Attributes and names are cached by the kernel in both.

## A 503 reads as values

With the holder killed, `ncks` 4.9.3 and netCDF4-python printed `1.04847e-08 7.93111e+34 ...` for a NetCDF-3 URL, and exited with 0: the
library ignores the status, and converted the error message to floats. The first fault script had checked the status with urllib, and the
library only through the mount. A body that is shorter than its `Content-Length` makes libcurl fail. Every other client would lose the message
and its retry logic, so only a request with libcurl's bare headers gets that.

## Read-ahead must not decide a read's result

The client reports a loss after about 22 s, so two waits in a row miss the 30 s.

- Waiting for a read-ahead, and reading again when it fails, would take 44 s. A read therefore waits only while a fetch delivers, and
  after 2 s of silence fetches for itself.
- The first version applied that only to read-ahead. The fault script showed that a read of the last available bytes took 22 s, since its
  fetch was rounded to 16 KiB. Now the rule covers every fetch that has other bytes.
- Without a leader, netCDF4-python needed 40 to 45 s: HDF5 probes for its signature at each power of two, ignores the error, and the
  read of the data waits again. With a leader it once took 33 s: while another process waits for the same cells, the leader takes it for
  a relay, and the client does not apply its remembered loss. For 8 s after a failure, reads of that file now fail once their holders have, and no
  relay has delivered for 2 s, and there is no read-ahead. One remembered file was not enough.
- The kernel repeats a failed page read, so a failure is remembered for 1 s.

## Other decisions

| Decision | Alternative, and why not |
|---|---|
| A name is bound to its first digest for the life of the process, in `SchedulerClient` | New inodes for new content would still let Zarr take old and new chunks. A check by polling leaves a window. Only a lost catalog can change a digest |
| A version's status is checked when it is used, and is at most 6 s old | Polling every version that was ever listed would cost the leader 2,500 calls per second per host at 5,000 versions |
| After a revocation both keep running and fail every request | An unmount leaves an empty directory, which reads as absence |
| No `auto_unmount` | The same, after a crash |
| The mount polls `/proc/PID/status` of a reader that waits | `FUSE_INTERRUPT` does not name the signal, and `EINTR` for SIGALRM or SIGCHLD would fail healthy reads |
| The modification time comes from the digest | With a constant time, `rsync` skips a changed file of equal length |
| Own S3 code on hyper, about 600 lines | `s3s` 0.14 has 151,000 lines and 44 direct dependencies, and CI builds the workspace four times. Its build was not timed. Only `fuser` and `memoffset` are new in `Cargo.lock` |
| A long read-ahead is a stream; one below 8 MiB is direct reads of 1 MiB | Only scheduled requests relay, but each costs a Raft commit |

## Speed

All figures are from a machine with a load average of 75 to 160, most from `bench/file_tree/run.py`. They need a repetition on an idle one.

| Change | Before | After |
|---|---|---|
| Runs below 8 MiB read ahead by half their length, in place of 0.75 below 4 MiB. Bytes of `ncks` 4.9.3 through the mount | 129 MB | 102 MB |
| Batches across small files. `tar` of 5,000 files | 7.7 s | 0.7 s |
| Pieces that take 0.5 s. Copies sent at 200 kB/s to reads of 8 KiB | 2.09 | 1.02 |
| The same, worst of six combinations from 30 kB/s to 1 MB/s | 2.09 | 1.34 |
| Runs up to 96 KiB read ahead by twice their length | | No gain above the noise |

What stands in the way:

- **`ncks` on NetCDF-3 takes 1.6 to 1.7 times nginx's time** (NetCDF-4: 1.1 to 1.2). A read that misses takes 0.55 ms, by `strace -T`. For each
  file, NetCDF 4.9.3 makes 13 such probes for an HDF5 signature, and reads 4 MiB in 11 ms; nginx's clients do neither. Through the gateway, the
  first six requests of a run each miss. The next step is the thread wake-ups of a direct read.
- **4 GiB in order:** the mount had 80% of the rate of `cep get`, and the gateway 1.36 times that of nginx with TLS. A later run on contended
  cores gave 68% and 1.37. They use 10.7 and 12.0 CPU seconds with their readers, and `cep get` 8.2.
- **32 mounts on one hot region,** with rate limits in place of links: 1.26 and 1.39 times the floor, with 1.8 and 1.9 copies, on 8 reserved cores
  at the first commit. The last commit gave 2.0 to 3.6 times, with 2.4 to 4.1 copies, on saturated cores. Whether the load or a change is the cause
  is not known. Each stage of a read-ahead is a request of its own, so hosts that drift apart stop relaying to each other.
- **Memory:** 32 files of 200 MiB at once peak at 1.77 GB with `--memory 1GiB`, and at 1.38 GB with `MALLOC_ARENA_MAX=1`.
- A cached read of 4 KiB takes 20 to 30 µs. A directory of 200,000 files is listed in 1.7 s, with 57 MB.

Not tested: a mount without root, kernels before 6.6, and DuckDB's `httpfs`, which is a separate download.
