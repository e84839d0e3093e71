# The model of link rates

## Problem

A policy trial on the testbed needs root, 20 cores and half a minute, and a policy must be judged on hundreds
of seeds.

## First design: a second receiver

| Option | Result |
|---|---|
| Max-min fair rates, recomputed in time steps | Not built. A step must be shorter than one block (4 to 80 ms) to show the delay of a cut-through chain, and the real worker shares its link by windows and priorities, not equally |
| The real worker state machine without payload | Rejected at first, because scale `full` would need over a billion pulls |
| Discrete events per block of whole cells, with a copy of the worker's rules | Chosen at first |

That was a mistake. The copy had 750 lines, drifted from the worker, estimated proofs, and had neither racks
nor exits by default. The planner was tuned against it. One benchmark's size had decided the design of the
instrument for every other.

## Second design: the real worker and leader

The model drives `cep_core::worker::Worker` and `cep_core::leader::Leader`. Every message crosses up to four token
buckets with FIFO queues, so a pull waits behind the payload in its source's downlink, as it really does. A
response has the size that the proof encoder gives it.

Scale `full` now has a load generator (`xtask/src/bench/metadata/load.rs`), which completes an assignment after its
estimated transfer time. It measures the leader's stalls and memory, and no makespan. The earlier figure, 1.12 times
the bound at 120 TB, came from the second receiver and cannot be reproduced.

### Calibration

The reference is commit 76973b8 with real processes on seeds 1 to 20 of the family, one run each on 32 cores. The
error is the difference of the two ratios to the floor, which range from 1.08 to 3.19.

| Model of the network | Within 0.1 | Largest error | Remark |
|---|---|---|---|
| Unbounded queues | 13 | 0.20 | Small requests behind a rack's link wait twice as long as they really do |
| Drops at a full queue; retransmission after two round trips, then exponential back-off | 13 | 0.36 | One small request waits 7.9 s; really 0.7 s |
| Drops; two retransmissions after one round trip each | 12 | 0.19 | Holders send up to 1.3 more copies than they really do |
| Drops and a congestion window; the first retransmission after one round trip | 16 | 0.20 | |
| The same, always after 200 ms more | 16 | 0.20 | Chosen, as the simplest. Small requests' waits match too |

- Drops alone made the model worse. Without a congestion window, a source repeats the overflow at once.
- Changing the latency from 0.5 to 1 ms moves single seeds by up to about 0.1 in either direction. The schedule is
  chaotic, so no model can predict one run much better than 0.05.
- Of the four misses, one real run peaked at 80% of the machine's CPU, with steal time. Two have racks and are slower
  than predicted; TCP's unfairness under loss is the likely cause, but that was not shown.

## Lessons of the first design that still hold

- Every delivery at a relay re-examined all of its deferred pulls: 58% of a profile. Only those that overlap the
  delivery need it.
- A handshake took two bare round trips. On a full link each waits in the receiver's queue, which made new
  connections look free.

## What it does not show

Disks, the CPU of workers and holders, the order of messages after a loss, and the leader's cost of encoding and
encrypting messages.

It has no node caches either, since its holders report no demand. That hid [a regression](cost-model.md#a-cache-made-two-holders-idle).
Scale `small` alone hides faults too: run `weak-uplink` at `wide` and `hotspot` at `gigabit` after a change of any price.
