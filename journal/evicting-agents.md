# Agents whose caches evict

## Problem

[300 real hosts](time-breakdown.md#300-hosts-with-faults) waited for 42% of the time. The leader's thread was at 90%, and the two holders of the hot region sent 19 GB each.
The link model needs 13 s for the same workload, with 11 CPU seconds of planning and 5 GB from each of those holders. It has no evictions. A real agent had a cache of 1 GB
for 2.1 GB of distinct bytes, and used a third of it.

## Finding the cause

A temporary build counted the leader's events. Each row is one run on the same machines, without LTO.

| Variant | Half of the hosts are complete | Snapshots per second | A receiver waits for the dispatcher | Busiest holder |
|---|---|---|---|---|
| Default | 51 s | 400 to 550 | 2 to 4 s | 24 GB |
| Caches of 3 GB, without the reuse of slabs | 35 s | 5 | Under 0.2 s | 14 GB |
| No relays, so that idle holders stage all shared cells | 34 s | 400 to 600 | Up to 4 s | 14 GB |

So evictions cost a third of the time, and they did so through snapshots. The leader reindexes a union for each, since most are too large to be fully indexed.

An agent sends a snapshot when a task needs positions that the cache has evicted. But an eviction names only the bounds of a block, and a block of a union has gaps.
Positions in those gaps that were still missing counted as evicted and needed. They were part of 95% of the snapshots, and 98% of the positions.

## Options

The first three ran once each on one set of machines. The last alternated with the second on another set.

| Option | Half of the hosts are complete | Decision |
|---|---|---|
| Before | 45.8 s | |
| Positions that are still missing cause no snapshot | 40.0 s, with 60 to 75 snapshots per second | **Chosen** |
| Also, the remaining snapshots wait for up to 5 s | 36.0, 39.7 and 36.0 s | Not used. The spread of identical runs is as large as its gain, and it adds a timer that delays a task's last bytes |
| Idle holders stage the cells for which over 32 evicting agents wait at overloaded holders | 35.6 and 37.9 s, against 42.8 and 36.1 s. With faults 47.6 against 37.3 s | No gain. It is `experiments/stages-for-evicting-agents.patch` |

The stages halved what the hosts relayed, and hardly relieved the hot holders: 13 and 15 GB, against 18 and 15. A holder's price depends only on its first copies, so it was at its
minimum there, and those holders kept offering duplicates to every waiting receiver. A price that follows the backlog was not tried.

## Wrong guesses

- That relays fail because they have evicted the cells. Only 5 to 20% of the assignments to relays ended short, and hardly any receiver gave up on relays.
- That a hot holder reports a saturated uplink. It is limited by its cores, so its responses never wait for the link. Only the backlog shows its load.
- Two trials of the stages measured nothing: `select_at_least` takes an exponent, and I passed it 64. They are the second and third run of the third row.
- One agent on one machine sent only a few snapshots, with or without the fix. Its blocks have no gaps, because no partial relay serves it.
