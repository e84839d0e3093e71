# Flow control between a receiver and its sources

## Problem

Nobody configures link rates, and a receiver pulls from several sources at once. With too little
outstanding its link idles. With too much, the sources overflow its queue and waste their upload. A
relay's own requests also wait behind its responses in its uplink queue.

All figures are makespan over the bound on the testbed, seed 11, one run each, on 32-core virtual
machines whose hosts or cores had other load. Repeated runs differ by about 0.04 at scale `small`,
and by up to 0.2 in the slow-link runs, so only larger differences mean anything.

## Design

- Pulls are stateless, and each names the tree nodes that the receiver has verified. A stream with
  credits and a proof context per connection was considered and not built: it cannot use hashes that
  came from another source, which is the common case for the edges of a basin.
- The window is the bytes that arrived in the last round trip plus a queue target. It needs no rate
  estimate. A max filter of delivery rates, as in BBR, was rejected on paper: the first block passes
  the token bucket's burst, and would suggest 50 MB/s on a 4 MB/s link.
- The source measures its local device queue with `SO_MEMINFO`, and admits the next response only
  when that is nearly empty. `TCP_NOTSENT_LOWAT` cannot see this queue, since each socket hands two
  packets to it at once. Acknowledgements from receivers would mix their queues into the signal.

## Trials at scale `small`, each against the line's own control

| Change | Workload | Before | After | Note |
|---|---|---|---|---|
| Send queue on | mixed | 1.44 | 1.18 | The largest gain. Without it priorities end at the socket |
| CUBIC in place of BBR | hotspot | 1.72 | 1.25 | The BBR run had a more contended host; a local one also gave 1.72 |
| The same | mixed | 1.17 | 1.18 | None. BBR's pacing hurts only relay chains |
| Source window of 48 KiB in place of 24 | hotspot | 1.25 | 1.27 | None |
| Queue target 20 ms in place of 30 | mixed | 1.18 | 1.18 | None |
| Queue target 42 ms | mixed | 1.19 | 1.18 | Loss rose from 0.8% to 1.7% |
| The same | weak-uplink | 1.13 | 1.12 | |
| Pulls of a fifth of the window in place of a third | mixed | 1.18 | 1.13 | 20% more CPU. Kept |
| Pulls of two thirds of the window | mixed | 1.19 | 1.49 | 17% less CPU. Failed |
| Horizon extended by the receiver's own uplink delay | weak-uplink | 1.51 | 1.40 | Twice that delay gained nothing more |
| Deferral notice after 5 ms in place of 15 | hotspot | 1.50 | 1.21 | The control's host was overloaded, so the gain is uncertain |

A wrong guess: the profile showed hashing and encryption at 6% of a worker's CPU time, and the rest
spread over wake-ups, allocation and page faults, so larger pulls looked free. They cost more in
schedule than they save. A request waits for whole pulls of other assignments, and two or three
pulls cannot follow the priorities.

## Slow links

These runs have 48 holders and 720 workers with the rates of scale `wide`, whose queues hold 8 frames.

| Change | mixed | Lost bytes | hotspot | Lost bytes |
|---|---|---|---|---|
| 16 KiB pulls, base window 40 KiB | 1.53 | 6.3% | 1.31 | 4.4% |
| Base window 24 KiB | 1.68 | 2.6% | 1.37 | 2.4% |
| 8 KiB pulls, base window 32 KiB | 1.33, 1.55 | 1.0%, 1.5% | 1.19 | 0.7% |
| The same with base window 48 KiB | 1.55 | 4.7% | | |
| The same at 32 KiB, with deferred pulls counted at a quarter | 1.38 | 0.5% | | |

Deferred pulls are outside the window, and their responses can arrive together. Responses of one
frame, and charging deferred pulls a little, removed most of the loss. The small pulls cost 25% more
CPU, so they apply only below 500 kB/s.

## What broke with 6,000 workers at 100 kB/s

The first run of `hotspot` at scale `wide`, with `--slowdown 2`, did not finish in 130 s and lost 22%
of the sent bytes. A pull stopped counting toward the window after a fixed 400 ms, but a full window
took longer than that to arrive. So the window limited nothing, losses made more pulls overdue, and
connections were dropped as stalled while they waited for a retransmission. Both times now follow
the mean round trip. With 720 workers and one-frame pulls, that took the loss from 3.0% to 0.2% and
the ratio from 1.23 to 1.19.

## Added delay

With `--delay-ms 5` the ratios grew by 0.1 to 0.4. One run each on seed 31, on an idle machine; the
controls, from two series, gave 1.19 and 1.25, 1.21 twice, and 1.41 and 1.45.

| Change, with delay | hotspot | mixed | basins | Note |
|---|---|---|---|---|
| The receiver's window kept at the peak rate times the horizon | | | | 1.57 against 1.49 on a loaded machine. Failed |
| Source window of 3 pulls in place of 1.5 | 1.25 | 1.27 | 1.48 | Failed |
| Queue target, base window, deferred share, and five planner settings | | | 1.44 to 1.52 | None mattered. That series had no control |
| Pulls of a third of the window | | 1.28 | 1.42 | 17% less CPU. Not kept |
| The receiver predicts a deferral from the source's last response | 1.21 | 1.20 | 1.37 | Lost bytes rose from 0.9% to 3.4%, and no packet was saved: the notice had been the request's acknowledgement. Not kept |
| A relay announces a deferral at once, not after 5 ms | 1.16 | 1.16 | 1.36 | Kept. Without delay it gains 0.01 |

So the windows were large enough, but waiting pulls occupied them until their notices arrived. With
half the rates and twice the delay, `basins` takes 1.23, so what remains is CPU contention with the
testbed's forwarding processes.

## The uplink's rate

The send queue slept for its backlog over the recent *send* rate, at most 20 ms. That polled a slow
link twice per frame, and overslept on a fast link that had been idle. It now measures how fast the
device's queue drains: `mixed` 1.14 to 1.13, with 4% less CPU.

A relay with a 20 kB/s uplink delays its own requests by 450 ms per queued frame. These runs have 240
or 720 workers at the rates of scale `wide`.

| Change | Workload | Before | After |
|---|---|---|---|
| At most one frame in the device's queue, in place of two | weak-uplink, two seeds | 1.80, 1.81 | 1.57, 1.58 |
| The same | mixed | 1.26 | 1.43 |
| Horizon extended by up to 1 s of uplink delay, in place of 200 ms | weak-uplink | 1.80, 1.81 | 1.86, 1.86 |
| Rate samples of at least 96 KiB | mixed, basins at `--slowdown 3` | 1.43, 1.76 | 1.33, 1.57 |

The shorter queue therefore applies only to an uplink that is 4 times slower than the download. Samples
of 250 ms had reported the token bucket's burst as the link's rate, so the largest requests did not
look urgent until it was too late. 96 and 320 KiB did not differ, and 192 KiB was chosen.

## Gigabit links with a queue in the network

On virtual machines whose links are limited in a tunnel, the send queue sees no backlog. A pull that waits in front of a busy source
is then never deferred, and fills the receiver's window. `hotspot` with 28 workers at 1 Gbit/s, one run each; plain TCP takes 17.8 s.

| Variant | Makespan, s |
|---|---|
| Queue target 42 ms | 27.0, 24.5 |
| Pulls of at most 256 KiB | 26.1 |
| BBR | 27.4 |
| The send queue counts unacknowledged bytes, up to 20 ms | 29.4 |
| Queue target 80 ms | 20.8 |
| 120 ms | 20.8, 20.3, 19.7 |
| 200 ms | 17.7 |

The target now grows from 42 ms at 16 MB/s to 200 ms at 112 MB/s, and the size of a pull stays that of 42 ms. Slower links keep
the short target, because their queues hold too few frames for TCP to control incast.

## A link that other programs fill

A link serves its queue in order, so 12 KiB of backlog beside 8 bulk flows got 13 of 96 Mbit/s. Delay cannot tell that from a
slow link, so the send queue compares the interface's counter with its own bytes. While others send, it allows 100 ms of the link.

16 workers then get 21 to 42 Mbit/s, and not the 64 of equal flows. 16 plain TCP flows that start at the same moment get 13 to 34.
`ss` shows why: the kernel lets each flow queue two packets, and some of the older flows have much larger ones. Larger windows changed
nothing (36.0, 36.8, 37.5), and BBR gave 16. More would need more connections per receiver, which is no fair share.

The rate of each connection per second confirms this. All 16 of cep's had the rate of six of the eight other flows, to within 6%. The
other two had started on the empty link, and Linux sizes packets by a flow's minimum round trip, so each took 5 to 23 times as much.
With `net.ipv4.tcp_tso_rtt_log=0` on the holder, cep gets 59.9 and 61.8 Mbit/s of an equal share of 61.1. With the default it gets 28.3 and 37.6,
and no socket option changes that size.

Other cep processes on the same host count as other programs. Their responses are then ordered only within each connection. That cost was not measured.

## A holder's link with small packets

The same 16 workers alone on 100 Mbit/s with an MTU of 1,500 took 13.1 to 13.3 s, where commit 76973b8 took 11.5 and 11.7. The device's queue
swung between 460 kB and zero. There were two causes:

- CUBIC was selected after `accept`. A connection that has started with BBR keeps its pacing timer, and paced bytes wait in the socket, where
  the send queue cannot see them. CUBIC is now selected on the listener.
- The send queue slept until its whole excess should have drained. `SO_MEMINFO` counts the memory of packets, and omits the
  bytes that the kernel has yet to queue, so it overslept. It now sleeps for at most half of the backlog.

| Variant, one run each on a 4-core virtual machine | Seconds |
|---|---|
| Neither | 13.1 |
| CUBIC on the listener | 12.0 |
| At most half of the backlog | 11.7 |
| Both (kept) | 11.6 |
| CUBIC on the listener, and the send rate as a lower bound of the drain rate | 11.9 |
| All three | 11.9 |
