# Review of the mount, the gateway and globs

## What broke

| Finding | Outcome |
|---|---|
| Read-ahead in pieces was outside `--memory`, and a response with several ranges held eight reads of 1 MiB. With `--memory 128MiB`, 100 clients that stopped reading took the gateway to 800 MB (one range each) and 1,930 MB (20 ranges each) | Pieces take their memory from the budget of the streams, and the reads of a response have 1 MiB together: 324 and 289 MB. `test_stalled_clients_need_little_memory` |
| `get 'run[1]/*.nc'` returned `run1/a.nc` with status 0, although the directory `run[1]` exists | The deepest existing ancestor is literal, as a whole path already was |
| The glob `*/` matched files too | It selects directories |
| A `read` that the kernel splits returns short before a loss. The limit is 1020 KiB, not 1 MiB, since 256 pages hold less of an unaligned buffer. `ncks --bfr_sz=4194304` printed `1, 1, 1, 1, 1, 0` with status 0, and gfortran's stream `read` gave `iostat=-1` | Fixed as below: `large_read_of_mount_returns_short.py` |
| `numpy.fromfile` (2.4.6) returned an array of the full length with wrong bytes, although the mount had answered `EIO` | NumPy's behavior. The guide warns |

The budget also helps readers that do not stall. 32 readers of 40 MiB each, through a mount with `--memory 128MiB`, took 1.3 s in place of
1.6 to 1.8 s, and the holder sent 1.05 copies in place of 1.4 to 1.5. With 1 GiB they took 1.1 s in place of 1.0 s (two runs each, on a busy machine).

## Options for the split read

A request does not say whether its call continues, and the kernel returns the bytes that precede a failed request. The first and the third of these are built:

- Read the call's length from `/proc/TID/syscall`, and answer its first request only when all its bytes are in memory. That needs the right to
  trace the reader, which Yama denies to other users than root, and memory for the whole call.
- Raise `fs.fuse.max_pages_limit` (Linux 6.13). That needs root, and only moves the limit.
- Send SIGBUS to a reader whose later request fails. That would also end the many programs that repeat a short read and report `EIO`.
- Fail a full request if any later byte of the file is lost. That fails healthy reads, and misses a holder that dies during the call, which is the usual case.
- `FUSE_ASYNC_DIO` fails a call whole, but the kernel uses it for a synchronous call only if the reader itself has passed `O_DIRECT`.

Neither built option suffices alone. The first gives the promised `EIO`, so SIGBUS remains only where the length is unknown. The thread's count of
completed read calls (`syscr`), which Yama does not restrict, tells a later request of one call from the first request of the next. Yama itself was not
tested, since this kernel lacks it; `preadv` takes the same path. Cached reads with `dd` ran at 2.3 GB/s against 2.7 and 2.5 before for calls of 1 and 8 MiB,
and one call of 500 MiB at 1.2 GB/s both times (one run each, on a busy machine).

## Which short reads can be prevented

`fuse_direct_io` in the kernel's `fs/fuse/file.c` sends one request at a time, and ends with the bytes so far if there are any, whatever the error. A request has an offset, a
length and a thread, but nothing of its call. So one read of 2 MiB and two of 1 MiB give the same two requests. If the holder dies between them, the two calls
must get bytes and then `EIO`, and the same replies make the single call short. **No file system can prevent that from its requests alone.** An oversized reply once reset the
count, but the kernel refuses it before that. `hidden_reader_of_mount_gets_short_read.py` shows the case in which `/proc` cannot help either.

| Case | Mechanism |
|---|---|
| `io_submit`, io_uring | `FUSE_ASYNC_DIO` is on again: the kernel then collects the errors of all requests. Older kernels take that path only with `O_DIRECT`. A thread that does not wait is recognized by its growing CPU time, once for each open file |
| Hundreds of small buffers | Their requests can have 256 bytes, and a look at `/proc` for each would slow every small read. Only a request that fails now looks: the call's offset argument, or the descriptor's position, which the kernel advances at its end, shows whether it has earlier bytes |
| Those without the right to trace | Open. Counting calls at every small request would also send SIGBUS to asynchronous readers, whose calls are not counted |

## Cancelled read-ahead was fetched again

`test_readers_share_few_more_bytes_than_they_read` failed once in CI: 16 readers of the same 2 MiB made the holder send 4.05 MiB. It was no noise. A reader that
closed the file cancelled a read-ahead whose bytes were on their way, and the next reader requested them again. In 40 runs under load the holder sent 2.67 to 4.61 MiB.
A read-ahead that has requested all its bytes now runs to its end: 2.92 MiB in all 40.

## What held

- 28 names with spaces, `%`, `+`, dots, markup, glob and control characters, through the mount, HTTP, S3, presigned URLs, and both S3 listings with pages of one key.
- Paths and prefixes with `..`, `.`, `//`, NUL and 5,000 characters. Ranges at and past the end, and of an empty file.
- The scenario of `lost_holder_fails_mount_and_gateway.py` with SIGSTOP in place of SIGKILL: errors after at most 24.4 s, and 28.8 s with the leader paused too.
- A gateway under continuous failing reads served again 0.2 s after the holder's restart.
- Six concurrent readers of two versions with equal paths, behind an agent with a cache of 32 MiB, during its kill, and across a removal and a publication on another node.
- The signature code was read, and nothing wrong found. Unlike S3, it does not compare the date of the scope with `X-Amz-Date`.

Not tested: a mount without root, since only root may open this machine's `/dev/fuse`. That refusal has status 1 and names the cause.
