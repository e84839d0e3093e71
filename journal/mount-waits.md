# The mount waits for lost bytes

**Problem.** The mount answered lost bytes and a missing leader with `EIO` within 30 s. A tester showed that gfortran, CDO, GDAL, zarr-python 2 and
globs take that for the end of a file, zeros or absence, and exit with 0 (bug 151). Its probe also showed that no reply fails a split `read` whole:
`fuse_direct_io` returns the earlier bytes for every error. Only not answering is safe, so waiting is now the default.

## How a request waits

| Option | Result |
|---|---|
| Give the client an endless `wait_for_holders` | Not built. Read-aheads would wait too, and keep their windows from healthy files. The mount would not learn the holders for its report |
| Repeat the failed read, after 1 to 4 s | Chosen. Each failure brings the ranges and holders. With 300 waiting threads, the first report came after 17 s |

A retry skips the quick failure that follows a recent one (`transfer_after_failure`), or a slow holder that has returned could stay unreadable forever.
An error is final only if the version's status says so. A lack of descriptors, for example, waits too.

`--wait-for-holders` counts from the first failure of a file, or of the leader, and not for each request. HDF5 ignores some errors and reads again,
and the kernel repeats a failed page, so separate timeouts would add up.

## Signals

The kernel sends one `INTERRUPT` for the first signal of any kind, and nothing for a later SIGKILL. So the mount polls `/proc/ID/status`.

- **Wrong guess:** a fatal signal always shows as SIGKILL. It does not for a signal that dumps core, nor for one that queues behind a handled signal.
  The mount now applies the kernel's own rule: pending, and not blocked, ignored or handled.
- A handled SIGTERM no longer gives `EINTR` at all. A job that finishes its step would pass it to `isfile` or `fread`. A handled SIGINT does, for a
  request that starts a call, or Ctrl-C could not stop Python.

**Hidden readers** have no status to poll, so a fatal signal and a handled one look alike.

| Option | Result |
|---|---|
| Answer every `INTERRUPT` | A timer shortens a split call |
| Answer none | SIGKILL has no effect |
| `FUSE_NOTIFY_RESEND` | From the source of `request_wait_answer`: a killed thread is already in its uninterruptible wait |
| Open the file through the page cache | Chosen. The reader waits for a page that a background request fills, and the kernel itself ends that wait only for a fatal signal |

The cost is that such a reader also waits for lost bytes within the kernel's read-ahead of 128 KiB. With `--wait-for-holders` it must use direct reads,
since a request of the page cache never shows where a call starts. Two cases then remain, each with an expected failure: a large call cannot be killed,
and one with more than 64 buffers returns short.

Two waits are in the kernel, and never reach the mount. A thread that waits for another one's page ignores SIGHUP while it has a handled signal pending
(SIGKILL works). And a private `mmap` of a file waits uninterruptibly while another mapping waits for one of its pages; it ends with that waiter. The first
version of `waiting_read_of_mount_fails_or_is_silent.py` ran into both.

## Lookups

The kernel sends one lookup of a new name at a time, and further processes wait uninterruptibly (bug 181). Revalidations are not serialized. So after
2 s the mount answers with an uncached symbolic link to the same name. The kernel follows it, revalidates the name, and every process then waits in a request
of its own. `lstat` gets `ESTALE`, which makes the kernel start again. A directory as the substitute would always need that one `ESTALE`, and
break `O_PATH`. A link shows in `readlink`, in `statx` with `AT_STATX_DONT_SYNC` and in an open with `O_NOFOLLOW`, so the mount leaves such a call in its
lookup if it can see the call. That needs the right to trace the thread. Without it, the options were:

| Option | Why not |
|---|---|
| `ESTALE` for `READLINK` | A path walk sends the same request, and the kernel repeats a call only once. With two slow components an `open` would fail, which GDAL takes for absence. The other two calls send no request |
| No link for an unknown call | Built. Killed processes did not end with the first waiter: a living one took over its lookup, and blocked them again |
| The link only after 22 s | The further processes could not be killed until then, and longer outages would show the link |
| A lookup by the mount itself takes the link | The reader's only `ESTALE` races with it, and a killed mount would wait for its own request |

The last two and the first were reasoned from the kernel's behavior, and not built. An unknown call now gets the link only when it is needed: two scans of `/proc`, 1 s
apart, find the same thread in an uninterruptible wait with a signal that should end it. A queued process thus ends about 2 s after its signal. The reports do not name
it before. A hidden reader always gets the link, since the threads behind it are hidden too.

Five processes got `EIO` after 20 to 100 s before, and all within 23 s now.

## Removals, denials and the exit

These cannot wait.

- **Zarr.** zarr-python 2 and GDAL report only a failed `read`. So a chunk's name in such a version is a file that cannot be read. The mount cannot know
  whether `0` is a chunk or a directory of nested keys. It answers with a directory, gives `ESTALE` if the call ends there, and answers the repeated lookup
  with a file, as a tester's probe did. It works with zarr-python 2.18.7 and GDAL 3.6.2.
- **Wrong guess: a file that cannot be read harms nobody.** At first every program got it for every numeric name, and rsync replaced 89 of 100 good
  local chunks with zeros. Neither the path nor the process alone is a sufficient test: rsync copies real chunks and their metadata, and a Python process with
  numcodecs may call `numpy.fromfile` on `20240102`. So both must fit. The path is below a directory that ends in `.zarr` or whose Zarr metadata the mount has
  opened, and the process maps numcodecs or libgdal. numcodecs earns only the `stat`, since zarr-python 2 reports a failed `open`. All else gets `EIO`.
  The cost is that a hidden zarr-python 2 or GDAL reads fill values after a removal, as it did before the substitutes. In a process with libgdal, Python's own `open`
  [fails at its `fstat`](bugs/numpy-beside-gdal-reads-removed-chunk.md).
- **gfortran, CDO and GDAL's ENVI driver** ignore every error, so the mount ends them. Ending every reader would turn a Python `OSError` into a dead
  interpreter. The loaded libraries are no criterion either, since NumPy can load libgfortran. The mount looks for three imported functions in the executable.
  This is a list, and other programs that ignore errors are not on it.
- **After the exit** no state of the directory makes zarr-python 2 or gfortran raise; the tester tried five. `ENOTCONN` helps all programs that check.

## Replacing an ended mount

fuser opens its mountpoint, which an ended mount refuses. So the new mount starts in a temporary directory, is attached beneath the ended one
(`MOVE_MOUNT_BENEATH`, Linux 6.5), and that is then detached. A reader in a loop saw only `ENOTCONN` and data.

That needs root. `fusermount3` checks its mountpoint with `lstat` and `statfs`, which an ended mount fails, so another user would have to unmount first, and so
expose the directory. `cep mount` refuses instead, and names the command. This is from the source; mounts without root were not run.
