# The leader's time for reports and for the index

## Problem

With 400 real hosts of 320 tasks, the planner's thread was saturated for 40 s. 45% of its samples were in five functions of the demand index and
its range sets, and the connections' threads were led by `malloc` and `RangeSet::decode`. The code showed three causes:

1. Each report of an agent had its whole window: thousands of runs of open and of evicted cells. The leader decoded, compared and copied them, and every
   update of an entry searched both sets again.
2. The open cells had two encodings: the bounds of the request while nothing was deferred, and otherwise the missing cells. Each switch between them
   differed in every gap, and so updated every entry.
3. An evicted block that a task still needed caused a snapshot. A union is rarely indexed whole, so the leader removed all its entries and created them again.

All figures below are from one machine with a load average of 35 to 95 on 32 cores, and builds without LTO.

## Differences

A progress report now names the cells that have become open, deferred or evicted. Each set states the cells' new state, so a repeated report changes nothing,
and the inbox merges two reports by letting the later one win. A session delivers its reports in order and starts with a snapshot, which covers
a new leader. After a lost report, the receiver runs out of assignments and sends a snapshot, as it did before.
The leader keeps the window only as masks in the entries. A snapshot changes the entries that differ, also in a partly indexed request.

`bench site` on `basins` with 25 hosts and `--leader-slowdown 0`, for three seeds:

| | Before | After |
|---|---|---|
| Snapshots | 844, 773, 773 | 125 each, all of them the first of a receiver |
| CPU s in snapshots | 2.9, 3.1, 2.3 | 0.03 |
| CPU s in other reports, with the searches for replacements | 4.4, 4.7, 4.0 | 3.0, 3.2, 2.9 |
| Makespan, s | 50.6, 50.9, 50.0 | **51.7, 53.0, 52.3** |

On `mixed`, with the leader's time charged, reports and snapshots fell from 1.84 to 0.84 CPU s, and the makespan from 70.6 to 67.3 s (one run each).

**With a free leader, the makespan was 2 to 5% worse.** In the run that I read, the busiest holder sent 4% more; holders were not yet priced by their demand. I suspected that
cells which are missing again now wait for the next regular report. With those prices and the agents' order of tasks, the first two seeds took 38.1 and 38.9 s, and 39.5 and 40.0 s with a
snapshot for such cells. An immediate report took 38.3 and 39.5 s. So that guess was wrong, or no longer matters, and I did not find the cause.

On 400 real hosts, with all changes of the scheduler, the planner's thread was 75 to 82% busy during the transfer, and no function had more than 2.4% of the machine's samples.

## Cache misses

The rest of the profile is flat, and nearly every sample is a load from memory. These changes leave every decision as it was, which the equal
counts of assignments and pulls confirm. They were measured only together, in one pair of runs for each benchmark.

- A sequence in an extent has a table of buckets, since the children of a union are unevenly spaced. A cursor keeps the deepest node of its last lookup.
- A union finds its entries through a bitmap of regions, and not a hash table.
- An update visits only that list of a region which it changes, and a batch of updates loads its memory together.
- An assignment has a filter of its entries, and no region is scanned for union stages if no worker can stage.

| Leader's CPU s, with searches divided by 4 | Before | After |
|---|---|---|
| `bench control --model --agents --short`, the first 5 s of 400 hosts of 320 tasks | 17.0 | 15.0 |
| Of those, reports | 1.5 | 1.2 |
| `bench site`, the first 20 s of `basins` | 4.1 | 3.9 |

I had expected 30%. Lookups in relays' selections only fell from about a quarter of the samples to an eighth, in different profiles: each still
follows five pointers, and a better search saves few of those.

## Huge pages

With `glibc.malloc.hugetlb=1`, the first of those benchmarks took 9.8 CPU s against 13.3 (one pair). With a smaller heap, [the gain was 8%](leader-load.md).
The tunable must be set before the process starts, and would enlarge every idle scheduler. So a scheduler collapses its large private mappings into huge pages,
on another thread, after each second in which it used 0.4 CPU s. Five seconds into a job, a real leader had 113 of its 296 MB in huge pages, and its followers none.
The gain of that variant was not measured by itself.

## Not built

| Option | Why not |
|---|---|
| Another allocator | At 400 hosts, no allocator function had 1% of the planner's samples. With the windows gone, the connections' threads use about 0.5 of 8 cores for 60,000 counters per second. One allocator serves all commands of `cep`, and mimalloc [made workers slower](worker-cpu.md) |
| A replaced group hands its entries to the next | All indexing, for six receivers per host, was 4% of the profile at 400 hosts. The new selection also changes the dense cells |
| A bitmap of the leaves of each relay in a region | It would replace the lookups by bit tests, but only for datasets whose cells have a few leaves |

[Searches on several threads](parallel-searches.md) follow from the same profile.
