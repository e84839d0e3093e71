# Filling a fast link

## Problem

Commit 15bd44c fetched 4 GiB from four holders at 1.43 GB/s, and from one at 0.57 GB/s. Each
connection's task received, decrypted, verified and wrote, so a source could not deliver more than
one core's ceiling. `journal/output-writes.md` covers the write stage.

## Each change by itself

2 GiB to tmpfs on an idle 32-core virtual machine (AVX2). One build had a switch per change, and each
row differs from the first in one switch. There was still one connection per source. Seconds: median
and range of six runs for four holders, and of three otherwise.

| Variant | Four holders | One holder | Worker on one core |
|---|---|---|---|
| All changes | 0.94 (0.91 to 1.14) | 2.50 (2.47 to 2.70) | 2.86 (2.66 to 3.09) |
| Verify and write in the connection's task | 1.28 (1.18 to 1.35) | 3.30 (3.27 to 3.55) | |
| No read buffer below rustls | 1.11 (1.02 to 1.23) | 2.82 (2.35 to 2.87) | 3.58 (3.10 to 4.45) |
| Default glibc heap thresholds | 0.97 (0.96 to 1.03) | 2.79 (2.58 to 3.05) | 2.90 (2.68 to 3.71) |
| TLS writes of 64 KiB instead of 256 KiB | 0.95 (0.90 to 1.18) | 2.79 (2.51 to 3.15) | |
| Rejected: CUBIC instead of BBR | 0.96 (0.83 to 1.14) | 2.73 (2.38 to 3.53) | |
| Rejected: pulls of 2 MiB instead of 1 MiB | 1.00 (0.85 to 1.06) | 2.36 (2.13 to 2.58) | |
| Rejected: pulls of 4 MiB | 0.94 (0.89 to 0.99) | 2.14 (1.88 to 2.25) | 2.94 (2.64 to 3.40) |

- **Other cores verify and write** responses of 128 KiB and more. When all permits are taken, the
  connection's task does the work itself, which is the only backpressure needed.
- **The read buffer.** rustls reads one 16 KiB record per system call: 16,734 calls for 256 MiB. A
  256 KiB buffer adds a copy and still wins. It exists only while the socket has a backlog.
- **Heap thresholds.** glibc returned each freed 1 MiB frame to the kernel. Keeping them lowered the
  worker's system time from 2.4 to 1.9 s. The wall time gained less than the noise.
- **Larger TLS writes** gained less than the noise. They stay because they are one line.
- **Larger pulls** help only a single source, slowed strided runs on one core by about 15%, and
  multiply a holder's memory per connection.

## Two connections per source

With all of that, four holders gave 2.3 GB/s although no stage of the receiver was saturated on
average. One TLS connection is serial at both ends, and carried about 0.9 GB/s. Pulls of 1 MiB now
alternate between two connections, if the worker has a spare thread. On a loaded machine, in three
alternating runs of 2 GiB, the median fell from 1.98 to 1.45 s with one holder and from 1.25 to
0.93 s with four. Slow links never reach that pull size, so they keep one connection.

## What limits one core

On the AVX2 machine the profile is BLAKE3 20%, AES-GCM 15%, and copies in user space 13%: from the
read buffer to rustls, from there to its plaintext queue, and from there to the frame. Decrypting
straight into the frame would remove those copies, but needs our own TLS record layer, key updates
included. It was built later, and rejected: see `data-plane-cost.md`.

## A wrong guess

The first profiles, on a loaded machine, blamed wakeups and suggested that BBR's pacing timers were
the cause. CUBIC changed nothing. The same command took 1.6 to 8.7 s there, depending on the load
and on whether the host had taken back the freed memory, so every choice above except the second
connection was measured again on an idle machine.
