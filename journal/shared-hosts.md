# Shared hosts in the testbed

## Problem

With [an agent](host-agent.md), 60 hosts of 32 tasks should take 1.15 times the floor (1.3 if a tenth of the agents are killed), with 1.1 copies on each
host's link, and half the time of a cache on each host. Scale `hosts` had never run, and the two peers only at `tiny-hosts`.

## Method

`compare.py WORKLOAD --scale hosts --seeds 901` at commit 501c5b34, on 32-core virtual machines (EPYC) without other users. Each row is **one run**.
Link copies are `received_over_floor`, and in parentheses the largest of any host over its distinct bytes, which exclude proofs.

## cep

| Workload | Makespan, s | Over the floor | Link copies | Use of the 32 cores | Peak memory, GiB |
|---|---|---|---|---|---|
| `mixed` | 27.5 | **1.30** | 1.02 (1.07) | 78% | 44 |
| `basins` | 27.5 | **1.24** | 1.03 (1.16) | 80% | 52 |
| `hotspot` | 12.3 | **1.26** | 1.02 (1.03) | 70% | 35 |
| `agent-kills` | 24.3 | 1.15 | 1.02 (1.08) | 67% | 42 |
| `family`, seed 901 | 23.1 | 1.06 | 1.03 (1.06) | 33% | 26 |
| `family`, seed 902 | 10.6 | 1.06 | 1.02 (1.03) | 8% | 5 |

Bold figures miss their target. No task failed, and all outputs were correct. A run has up to 10,100 threads and 27 GiB in `/dev/shm`.

`agent-kills` is `mixed` with faults, and was faster than it. So the variation between runs is at least 0.15. `mixed` was the first run on its machine,
and its hosts used 553 CPU seconds against 376; the first touch of the machine's memory is the likely cause.

## The peers

| Workload | System | Makespan, s | Over the floor | Link copies | Mean wait, s |
|---|---|---|---|---|---|
| `mixed` | cep | 27.5 | 1.30 | 1.02 | 22 |
| | `xrootd`, blocks of 128 KiB | 118.7 | 5.61 | 1.87 | 55 |
| | `xrootd`, 32 KiB (a) | 111.3 | 5.26 | 1.66 | 52 |
| | `http_cache`, slices of 256 KiB | Over 150: 88 tasks incomplete | Over 7.0 | 2.10 until then | |
| | `http_cache`, 64 KiB (a) | Over 170: 213 tasks incomplete | Over 8.0 | 1.63 until then | |
| `hotspot` | cep | 12.3 | 1.26 | 1.02 | 10 |
| | `xrootd`, 32 KiB (b) | 105.9 | 10.8 | 1.01 | 87 |
| | `http_cache`, 256 KiB (b) | Over 150: 221 tasks incomplete | Over 15 | 1.00 until then | |

(a) The link model ran beside it at the lowest priority. (b) These two ran at the same time, with 23% of the cores in use.

The default block of `xrootd` is now 32 KiB, and the slice of `http_cache` stays 256 KiB. On `hotspot`, XRootD is at the limit of any system without relays: the two holders
need 105 s to send 8.4 GB at 40 MB/s each. It needs up to 66 GiB and 19,100 threads on `mixed`.

## The cores or the schedule

The link model now has shared hosts: one receiver per host and job, which is replaced as tasks arrive. It has no CPU limit, and no windows of tasks. Seed 901, one run each, over the floor:

| Workload | Real processes | With `--slowdown 2` (commit ae7c9f5e); mean use of the cores | Link model |
|---|---|---|---|
| `mixed` | 1.30 | 1.09; 37% | 1.04 |
| `basins` | 1.24 | Not run | 1.04 |
| `hotspot` | 1.26 | **1.22**; 52% | 1.04 |

## What stands in the way

- `mixed` is limited by the cores. `hotspot` hardly gains from slower links, so it has a cause that the model lacks, and that has not been traced.
- `http_cache` has a tail that is not understood: nearly all bytes had arrived at the timeout, and the logs that were read had no error. nginx polls a locked slice every 500 ms, which may be the cause.
  Larger slices, or no lock, may be faster. Until that is known, compare with XRootD.
- The peers have no result on `basins`. One run of `xrootd`, beside two builds, was stopped after 180 s including its set-up, with a peak of 102 GiB.
