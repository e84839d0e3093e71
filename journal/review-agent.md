# Review of the host agent, the data path and the mount's split reads

## What broke

| Finding | Outcome |
|---|---|
| fuser negotiates `FUSE_ASYNC_DIO`, so the thread of an `io_submit` does not wait for its request. A reader that polled for the completion of 1 MiB hung, because the mount waited for it to sleep | The mount removes that capability. `large_vectored_read_of_mount_returns_short.py` |
| `syscr` omits `io_submit`, so consecutive calls looked like one, and the reader got SIGBUS in place of `EIO` | No signal for the calls that `syscr` omits. The same script |
| A `preadv` with 16 unaligned buffers returned 2,064,480 of 4,194,304 bytes: its requests have less than 255 pages of data | A request of more than 512 KiB may continue. The same script |
| The mount collected a call's whole length, although the kernel reads at most 2 GiB (found by reading) | The length is truncated. That memory is still outside `--memory`, which the guide now says |
| An agent watches only the holders of bytes that its cache lacks. Chaos seed 59 had two `BoundedSilence` violations: slow tasks completed from the cache 32 s after the loss of their holder. With the agent killed after 28 s, the report came after 40.2 s (40.1 s at 4cb6b50, 12.0 s if both die at once) | [Fixed](bugs/agent-cache-delays-report.md) |

Without `FUSE_ASYNC_DIO`, an `io_submit` of more than 1020 KiB could return short, so it is [on again](review-mount.md#which-short-reads-can-be-prevented). io_uring was not tested.

## What held

- Chaos with `--duration 150s --clusters 3 --episode-agent`: seeds 12, 59, 3112 and 3159 had no violation. The latest reports came after 20.5, 29.5, 23.1 and 27.7 s; the 29.5 s were not traced.
  Of two more runs of seed 59, one had the violations above. In the other, four processes that were paused when the launching shell exited got SIGHUP.
- Four rounds of 15 tasks that were killed, paused and killed, or paused and continued: the agent returned to 22 descriptors and no shared mapping each time.
- Small requests beside a large one, with the holder killed or paused: reports after at most 19.6 s.
- By reading: a buffer belongs to one connection, has only that task's bytes, and gets a slot back only after the task's last use. A slab is reused only when no block refers to it.
- `--uncached` leaves no resident page of a file or a tree, and the bytes are right.
- With 22 MB of code in huge pages, the executable was replaced by a rename under a running agent, and overwritten after its exit. Only the commands of `cep` ask for those pages, not the
  libraries. A memory limit was not tested.

## Not covered

The simulator counts a ping's time as path delay only in the two link scenarios. Counting it everywhere changed no event count in 100 seeds of each of `worker-cpu`, `shared-cpu` and `holder-cpu`,
or in 3,000 random seeds. So that exception hides nothing there, and those seeds do not exercise the backoff. A real worker that is short of CPU time can be late in both round trips, and then backs off.
