# The CPU time of thousands of slow workers

## Problem

At the rates of scale `wide` a worker spends about 600 microseconds per pull of 8 KiB, for both ends.
32 cores therefore carry about 2,000 such workers, and 6,000 need `--slowdown`.

The profile has no peak. Hashing and encryption are 6%, allocation 9%, handshakes about 15%. A worker
wakes 80 times per second with cold caches, and a wake-up costs about 70 microseconds. Half of the
wake-ups were timers: tokio wakes twice for each timer that is more than 64 ms away.

## Trials

`hotspot` with 720 workers. Both variants ran at the same time, since the machine had other load. Two
runs of one binary differ by up to 10%.

| Change | Workers' CPU seconds | Result |
|---|---|---|
| Fat LTO with one code generation unit | 224 to 220 | None |
| An executable at a fixed address | 205 to 187 | Not kept: it gives up address randomization |
| mimalloc | 190 to 240 | Worse |
| Huge pages for the heap, one run after the other | 260 to 257 | None |
| At least 20 ms between wake-ups | 230 to 206 | Ratio 1.19 to 1.24. Not kept |
| Pulls of 16 KiB, with 2,400 workers on saturated cores | 720 to 546 | Ratio 1.68 to 1.53, but 1.20 to 1.26 with idle cores. Not kept |

The guess had been that wake-ups were the cost. Merging them saves only a tenth: the cost is the cold
code path of each pull. The timer of each connection was still removed, and the periodic check runs
half as often, because timers are all that `--slowdown` does not slow down.

On saturated cores the leader's thread ran for 5 s and waited for 19 s. Two runtime threads per server
changed nothing. A higher weight for the schedulers gave 1.51 in place of 1.68; a deployment gets the
same by giving them machines of their own.

At 40 kB/s a worker's main thread, which only prints progress, still ran 6.7 times per second and took
0.41 of the worker's 3.8 ms. Its timer for repeated lines expired although lines had been printed. Restarting
it with each line left 2.4 runs and 0.2 ms.

## Larger pulls while the process waits for a core

A late timer shows that the process waits for a core. While the periodic check is 3 ms late on average,
pulls are twice as large. Scale `small`, one run each:

| Cores | Workload | Before | After |
|---|---|---|---|
| 16 | basins, two seeds | 1.77, 1.75 | 1.60, 1.57 |
| 16 | mixed | 1.31 | 1.27 |
| 16 | hotspot | 1.23 | 1.23 |
| 32 | basins, mixed | 1.25, 1.13 | 1.25, 1.11 |
| 32 | hotspot with 2,400 slow workers | 1.63 | 1.67 |

The first seed's run also sized pulls by the peak rate, which gained nothing by itself. The rule is
kept, except on slow links, where a larger pull overflows the queue.
