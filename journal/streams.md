# Ordered streams

A reader that cannot store its selection had no way to take part in the fan-out.

## Design

A stream is one request with a cursor, instead of a request per window. The bytes beyond the window are missing like
any others, so the failure detector reports their loss in time without another mechanism.

Half of the window runs ahead of the consumer. Of the other half, the newest 60% are offered to other readers, and the
rest stays only for assignments in progress. The window moves in steps that are aligned in the file, so that readers
have the same boundaries. No measurements of other shares are recorded.

## Measurements

Real processes on an idle 32-core machine, commit 76994c4, all runs.

| 192 streams with windows of a tenth of the request (`cep:window=0.1`) | Over the floor: seeds 201, 202 | Seed 101 on a loaded machine |
|---|---|---|
| `hotspot` | 1.099, 1.099 | 1.121 |
| `spread-hotspot` | 1.016, 1.013 | 1.013 |

The target is 1.25 times the bound, which is within 1% of the floor here. The link model had predicted 1.11.

| One stream of 2 GB (`bench/python/streams.py`) | MB/s | Of a download to tmpfs (target 80%) |
|---|---|---|
| `cep get --output -` into a pipe | 1,603-1,774 | 99%, 92%, 86% |
| Rust | 1,708-1,974 | 122%, 105%, 104% |
| Python | 1,843-1,977 | 112%, 100%, 100% |

The consumer compares every byte within that time. A stream of 1 GB peaks at 322 MiB with the default window, and at
76 MiB with one of 16 MiB, of which 23 MiB are the idle process (the Python package's command).

Small windows cost time on fast links. 32 streams of 104 MB from two holders at 50 MB/s took 1.5 s with windows
of 256 MB, 1.9 s with 32 MB, and 4.2 s with 16 MB, where the first was done after 1.4 s (one run each, loaded machine). The
holders sent at most 1.11 copies. That was before the fault below was fixed, which may have caused the tail.

## A false report of damage

A relay could look up a block just before its own consumer discarded it. The read then failed, the stream logged
"stored leaves are damaged", and answered *damaged*. No wrong byte was delivered. The read is now repeated
with the current index. Four runs of 32 streams logged five such reports before, and none after. With windows of 8 MB,
the holders' copies fell from 1.47 to 1.08, and the time from 1.7 to 1.3 s. A unit test
discards between the lookup and the read, and fails without the repetition. It does not check the log.

## Losses ahead of `iter_blocks`

`iter_blocks` makes one read per block, because the blocks of a dimension need not be in the order of the files' offsets. It
therefore found a loss only one block ahead. Now it also opens a stream of the selection's files with the smallest window, and never
reads it: that costs a request and 128 KiB, and the failure detector does the rest. The exact byte ranges would avoid warnings about
bytes that the selection does not need, but would require the index of every chunk before the first block, and that index may be what is lost.

A stream that was dropped ended as `failed`, so each successful loop left a failed request. A client's stream now ends as `cancelled`.
