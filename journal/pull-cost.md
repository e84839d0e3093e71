# The fixed cost of a pull

## Problem

At scale `small`, the CPU time above the adapter `control` was 0.82 of commit d4e35c2's, and the target is 0.5. A worker of `basins` spends 67% of its time in user
space, and no function has over 4%. Hashing a pull of 32 KiB takes 8 µs with warm caches; all of its handling takes several hundred. With frame pointers, a worker's time is:

| Verification with anchors (hashing alone) | Payload and journal | State machine | Receiving and decrypting | Pool | Relaying | The testbed's packets |
|---|---|---|---|---|---|---|
| 11% (5%) | 9% | 10% | 6% | 4% | 10% | 10% |

A flat profile leaves two levers: fewer pulls, and a cheaper cold start of each wake-up.

## Fewer pulls

Earlier trials enlarged the pulls, and lengthened the makespan ([pulls or streams](data-plane-cost.md)). A histogram from the link model showed that most pulls are far
*below* their limit. Of 466,000 in `basins`, with a limit of 32 KiB and a mean of 16 kB:

- 150,000 fetched 2 to 3 kB from a fallback. A relay with a similar box lacks the edge leaves of each response.
- 56,000 were the rest of an assignment.
- 120,000 had a limit of 16 KiB. At 4 MB/s the window is 7% above the size at which the limit halves.

Link model, scale `small`, means of three seeds: the makespan over the floor, and thousands of pulls.

| Change, by itself | `basins` | `mixed` | `hotspot` |
|---|---|---|---|
| None | 1.240, 472 | 1.240, 358 | 1.123, 327 |
| **Edges wait up to 100 ms while the previous source has a pull** | 1.240, 385 | 1.228, 346 | 1.113, 326 |
| The same, up to 1 s | 1.246, 373 | 1.233, 344 | 1.127, 327 |
| The same, up to 1 s, and not for a deferred pull | 1.239, 400 | 1.236, 347 | 1.114, 326 |
| **The last pull may have 1.5 times the limit** | 1.241, 435 | 1.228, 339 | 1.120, 314 |
| A pull has at least 8.5 ms of the sustained rate | 1.244, 464 | 1.221, 347 | 1.117, 321 |
| Both bold ones, and 8.5 ms | 1.239, 351 | 1.233, 318 | 1.120, 309 |
| Both bold ones, and 16.5 ms | 1.242, 319 | 1.250, 291 | 1.124, 303 |

16.5 ms gives 32 KiB only because the rate is just below 4 MB/s. A slightly faster link would get 64 KiB, which costs 0.1 of the ratio. So the rule has **10 ms**, and at most doubles a pull: the peak
rate may be that of a source that is gone. Eight seeds of the family, which were not used for these choices, went from 1.314 and 167,000 pulls to 1.312 and 142,000.

## Huge pages for the code

The executable has 27 MB of code, and a pull runs small pieces of it on many pages. With more processes than address-space tags on a core, each wake-up starts with an empty TLB, and a miss in a virtual
machine walks two page tables. The 48 workers of one run of `hotspot` were divided among four variants. CPU seconds per worker, on a loaded Xeon:

| Variant | User | System |
|---|---|---|
| 4 KiB pages | 0.252 | 0.129 |
| Loaded at a multiple of 2 MiB | 0.234 | 0.136 |
| **Also mapped with huge pages** | 0.210 | 0.131 |
| Also the heap in huge pages | 0.208 | 0.126 |

The executable is now linked with that alignment, and a server or `cep get` calls `MADV_COLLAPSE` after 1 s. The pages are those of the page cache, so a host has one copy, and later processes find them.
That works on ext4 with Linux 7.3; where the kernel refuses, nothing changes. It costs 9 bits of the load address's randomness, and the resident size counts up to 20 MB of shared code.
The Python extension is not aligned, so the `cep` command of the wheel does not gain.

## Smaller changes

A relay no longer zeroes its buffer before `pread`, which was 2.8% of the profile of 8 relaying workers. The files of a tree are read back with `O_NOATIME`. Neither was timed by itself.

## A long round trip

A timeline of one worker at 80 ms showed two gaps of 0.5 s, after which its window started again from 40 KiB. In the first, it had finished the work that the planner had sized for its initial rate. A window of at least
1 MiB now halves at most once in 4 round trips, which has no effect on a short path. A download of 3 GiB went from 371, 399 and 422 MB/s to 443, 449 and 451, on a loaded machine. Plain TCP had 1,051 MB/s in one run.

A connection per 256 KiB of the path, in place of 1 MiB, reached 32 connections 1.4 s sooner, but the rate grew no faster: each new connection holds a pull during its handshake, and those were most of the window.
Not tried: connections that open without a pull, which need a back-off at a node's connection limit; and assignments that cover the round trip to the leader.

## Results

An idle 32-core EPYC, alternately with commit d4e35c2. CPU seconds per GB; medians of three runs.

| Case | d4e35c2 | Now | Ratio | Target |
|---|---|---|---|---|
| Dense to tmpfs, 4 cores: worker; GB/s | 2.06; 1.60 | 1.37; 2.66 | 1.66 (rate) | 2 |
| 8 workers that relay | 3.12 | 2.32 | 0.74 | 0.6 |
| 50,000 files to tmpfs: worker; node | 12.54; 6.46 | 7.40; 3.62 | 0.59; 0.56 | 0.6 |

Scale `small`, seed 7401, two alternating runs each and one of `control`. These include the planner's changes since d4e35c2.

| Workload | CPU seconds per GB of the machine: d4e35c2; now; `control` | Above `control`, of the old (target 0.5) | Makespan over the bound: d4e35c2; now |
|---|---|---|---|
| `mixed` | 42.8, 42.8; 33.9, 35.1; 13.8 | 0.71 | 1.219, 1.232; **1.252, 1.281** |
| `basins` | 64.6, 64.1; 51.1, 50.9; 12.0 | 0.75 | 1.263, 1.261; **1.372, 1.372** |

**Both makespans grew by more than the permitted 0.03.** The link model shows little of that: `basins` takes 15.71 s before the three rules above, 15.85 s with them, and 16.03 s with the planner's later changes too.
It has no late timers, however, which double the pulls of a real worker on a busy machine. In these runs that doubling still multiplied with the rule of the sustained rate, so a busy worker
always had 64 KiB. The two now exclude each other; whether that was the cause is not measured. 48 of the workers on 8 cores did not reproduce the loss, in one run each: 1.193 before, 1.218 with the three rules, and 1.192 with the planner's changes too.
Their CPU time fell from 33.3 to 27.4 and 27.8 s/GB, and the holders' from 8.9 to 7.3.

**`hotspot` at `fast`** had the ratios 1.81 and 1.78, at 9.6 and 9.3 CPU seconds per GB of the machine; `control` has 7.8. The link model, which has no CPU, gives 1.07. The cores were busy for only 78% of the time, so the cause is probably delay and
not throughput: every wait for a core stalls a chain of relays, and a link at its limit cannot catch up. Without huge pages for the outputs on tmpfs, whose allocation waits for all cores, the ratios were 1.76 and 1.65.
Two runs do not justify a rule, and tasks behind an agent [gain from those pages](output-writes.md#many-outputs-at-once).

**The hang with 50,000 files on ext4** recurred as a timeout of the benchmark. Locally, the process that did not end was its `rm -rf`: without a journal and with the mount option `discard`, ext4 waits for the disk at each deleted file.
40 downloads of that tree to ext4 took 1 to 6 s each.

## What stands in the way

- **Slow workers:** the remaining pulls are near the size beyond which the makespan grows. Each further part of the profile is worth 1 to 6%; the largest is the lookup of the hashes that anchors omit.
- **Dense and relayed bytes:** on tmpfs, the kernel zeroes each huge page twice, at its allocation and at the collapse: 14% of a worker. rustls copies each byte three times after the socket: 9%. Its version 0.23 does not decrypt into the caller's buffer.
