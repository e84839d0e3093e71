# Searches on several threads

## Problem

After [reports had become cheap](report-differences.md), I profiled `bench site` with all 400 hosts and searches at full effort. The leader
took 56 CPU seconds for less than 15 s of the job.

| Part | Share |
|---|---|
| Finding routes, of which about half tests the selections of sparse relays | 52% |
| Holders' searches for a receiver, which overlap with the other rows | 14% |
| Extending routes | 10% |
| Reports | 12% |
| Issuing assignments | 5% |
| Indexing | 4% |

Half of one core would take a gain of 8 times. The searches only read the state, and wait for memory, which other cores can do at the same time.
The sample of 25 hosts misleads here: it charges the scans of regions, which do not grow with the hosts, 16 times.

## Design

A busy leader takes up to 96 queued searches, runs them against one state on several threads, and then issues their results in order.

- **Conflicts.** A result is dropped if its receiver already has one from this batch, if the backlog that the batch has added to a source exceeds the
  receiver's budget, or if it repeats a first copy of this batch. Its peer searches again in the next batch.
- **A small batch waits for up to 5 ms.** A thread that is half busy has almost no queue, and so nothing to share.
- **Batches start only once searches have had to shrink.** A leader that keeps up plans exactly as before, and so does every deterministic run of the simulator.
- **No batches while a node is throttled,** since a search then changes that node's queue.
- Each search has its own random generator. The lazy lists became `OnceLock`s, and the three values that searches cache became atomics.

Replacements after a failure, second sources and the flow still run on the leader's thread alone.

## Results

The thread stays about as busy, because the effort follows its load. The gain is in larger searches. The machine had a load average of 50 to 95 on
32 cores. The leader's own thread ran a fifth of the searches. The model charges only that thread's CPU time, and not its waits for the others, so it favors the threads.

`bench control --agents --short`, with 128 tasks per host. Each pair is 1 thread against 6, or against 4 with real schedulers.

| Run | Last completion, s | Mean upload of a holder, s | Of a host, s |
|---|---|---|---|
| Model, 200 hosts, 50 holders, before relays of hot cells became cheaper | 13.7; 12.5 | 12.1; 8.4 | 2.6; 4.9 |
| Real schedulers, 150 hosts, 40 holders, before it | 14.5; 13.8 | 9.1; 6.2 | 4.0; 5.9 |
| Model, 200 hosts, 30 holders, after it, seed 31 | 17.5; 15.1 | 8.1; 6.7 | 6.8; 7.3 |
| Seed 32 | 16.7; 15.3 | 8.2; 6.9 | 6.7; 7.2 |
| Seed 33 | 13.1; **13.6** | 7.6; 6.4 | 7.0; 7.4 |
| Model, 400 hosts of 160 tasks, 97 holders, after it | 23.3; **23.6** | 10.8; 7.9 | 6.0; 7.8 |

With real schedulers, the other threads used 1.1 to 1.5 cores, and the median small request waited 0.15 s against 0.07 s. With 38,400 tasks without agents, the leader issued a quarter more assignments in the
first 15 s, and its first ones took 3.1 s against 3.8 s at the median, and 7.0 s against 6.5 s at p99.

## Decision

**The default stays at one thread.** On 400 real hosts, the leader's one thread was 75 to 82% busy after the start, and the hosts were only 6 to 12% idle until tasks began to end.
Their cores then limit the job, and each further relayed byte costs them CPU time. The threads were not run on many machines.
Set `search_threads=6` where the holders and the leader's thread are saturated, and the hosts are not.

## What stands in the way

**The aim of a thread under 50% at full effort is missed.** At 400 hosts the thread is still saturated in this model. Its own share of the searches
is 38% of its time, issuing 20% and reports 13%. An assignment has pieces in many regions, and each piece changes two lists when it is issued, and one each when it is
complete and when it is evicted. So even free searches would only let the thread issue about 1.6 times as many assignments. Beyond that, the index would have to be partitioned by
region, or have coarser regions for unions.
