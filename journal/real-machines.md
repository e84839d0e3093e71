# From 15 to 1,000 machines

## Set-up

One launcher per machine derives its share from the host list and the workload, and all agree only on
a start time. There is no coordinator to scale, and restarting a launcher after a power loss is the
same command. The price is a fixed duration: no launcher knows when the last worker has finished.

The machines were virtual, with one core each, and their traffic went through tunnels on that core.
Among 15 of them, each sent and received 94 to 112 MB/s at once, and 20 MB/s took a third of the core.
Six workers at 2 MB/s therefore looked safe. That guess was wrong: the test used 64 kB writes on 14
connections, but cep sends small pulls on 1,000 to 3,000 connections per machine, and these machines
charge by the packet and by the peer.

## What broke at each step

The code changed between the steps, so the rows do not isolate the effect of scale.

| Machines, workers | Workload, worker rate | Ratio | Observation |
|---|---|---|---|
| 15, 192 | mixed, 0.8 MB/s; 20 ms and 0.5% loss between two sites | 1.44 | The first dispatch policy; a tail of 20 s |
| 100, 600 | mixed, 2 MB/s | 1.65 | Each worker took 6 to 9% of a core. The total stayed at 820 of 1,200 MB/s |
| 100, 600 | hotspot, 2 MB/s | 1.25 | |
| 100, 600 | mixed, 1 MB/s | 1.22 | Half the rate, so the 1.65 was probably CPU. One request starved for 32 s |
| 300, 1,800 | mixed, 1 MB/s | 1.44 | p99 wait 1.17 times the bound. The last workers were on machines without idle time, of which the hypervisor took 17 to 27% |
| 300, 1,800 | mixed, 1 MB/s, leader killed | 1.33 | Bounded planner work. New leader after 1.4 s, no visible dip. 19 reports of unavailable ranges, all to or from one machine |
| 1,000, 6,000 | hotspot, 1 MB/s | 1.20 | 5.8 of 6 GB/s; machines 40% idle |
| 1,000, 6,000 | mixed, 1 MB/s | 1.81 | Machines 8% idle (median), a tenth of them under 1%. It took 18 s to reach 4.5 GB/s |
| 1,000, 6,000 | mixed, 1 MB/s, leader killed and 20 machines lose power | 1.93 | Throughput fell to a quarter 15 s after the faults, and took 35 s to recover |

## What we learned

- The leader was expected to be the limit: 0.78 cores at the peak with 600 workers. With 6,000 its
  planning thread was 70% busy on `mixed` and 41% on `hotspot`, so it was close but not saturated.
- `mixed` is limited by the worker machines. It has 2,900 open connections per machine where
  `hotspot` has 1,800, and this network sets up a tunnel for each new pair of machines, which can take
  seconds. Fewer distinct sources per worker is the next thing to try.
- The election is not the cost of a failover at this size: the new leader served after about 1 s. The
  dip that followed was not diagnosed. A new leader that does not know which connections are open, and
  so chooses new pairs, would explain it, and so would the simultaneous loss of 120 relays.
- The checker flagged reports of unavailable ranges in three of these runs (19, 6 and 157), because no
  fault was recorded that justified them; heartbeats between all pairs do not suit this size. They
  cluster on a few machines. For some, the infrastructure itself listed missing links, and 57 concern
  machines that lost power. The others are unexplained. Every one of these requests completed.
- The records of the 20 machines that lost power exceeded a size limit when they were collected, and
  the machines were released before that was noticed. So 120 of the 6,000 outputs of the last run are
  unverified, and its makespan covers only the other 5,880.

## 6,000 workers on one machine

The testbed runs this scale but records no lines, so the checker cannot read its runs. `run_local.sh`
starts 203 launchers in one network namespace instead, each with its own loopback address.

The first attempt had one launcher thread per worker. With the workers' own threads that exceeded
the machine's 32,768 process IDs: 8,554 runs of `cep get` failed to start a thread, other users of
the machine could not fork, and the run proved nothing. Its leader was never killed either, because
a failed lookup of the leader was ignored. A rehearsal at a tenth of the size had used 2,350 threads,
which I had wrongly taken as enough margin. Now one thread supervises all workers of a launcher
(1,333 threads at a tenth), a failed lookup is recorded, and the checker processes requests in parallel.
The full size still peaks at 28,700 threads on the machine, more than twice the extrapolation. It has
no violation, and neither had the same workload on 19 machines.

## 6,000 workers on 24 machines

Scale `wide` on 24 machines with 8 cores leaves a third of the CPU idle, and costs a fifth of the cores
of 1,000 machines. The launcher's limits apply per process, so these runs set `host_affinity=false`.
They count no handshakes or packet headers, unlike the testbed.

`mixed` first took 1.34 times the bound, with 99% complete at 1.2. The last workers had reported up to
2.3 times their download limit: the limit paces pulls, and deferred responses arrive together. The run
on 1,000 machines had the same code, so that may be part of its 1.81. With the changes in
[the dispatch policy](dispatch-policy.md) another seed took 1.15.

With the leader killed and two machines without power for 10 s, 99% were complete after 64 s and the
last after 77 s. The last three waited for bytes whose only holder had been on one of those machines.
Why they needed 13 s more than the others was not traced.

One run was lost to the set-up: its holders started while the previous run's schedulers were still
running their audit, and published to those.

## The cost model and the new failure detector

Each run was made once, on one site without added delay. Every output of a run with a ratio was verified, and no range
was reported unavailable in any. The first two groups ran commit 5868407 without LTO, and the third bc25710, both with
the tick of fa0c35c. Machines with 1 MB/s workers have six of them per core.

| Machines, workers | Workload | Host affinity | Ratio | p50, p99 wait over the bound | Leader's thread |
|---|---|---|---|---|---|
| 100 of 1 core, 600 at 1 MB/s (seed 303) | mixed | on | 1.25 | 1.08, 1.24 | |
| | mixed without caches | on | 1.28 | 1.08, 1.22 | |
| | mixed | off | 1.12 | 1.03, 1.08 | 25% |
| | mixed; the leader is killed and 2 machines lose power | on | 1.23 | 1.06, 1.20 | |
| | hotspot | on | 5 incomplete at 1.25 | 1.10, 1.16 | 15% |
| 24 of 8 cores, 6,000 at 100 kB/s (`wide`, seed 301) | mixed | off | 1.17 | 0.98, 1.06 | 80% |
| | mixed; the leader is killed and 1 machine loses power | off | 1.40 | 1.07, 1.26 | 60% |
| 497 of 2 cores, 6,000 at 1 MB/s (seed 302) | hotspot | off | 1.19 | 1.11, 1.14 | 35% |
| | mixed | off | 1.50 | 1.11, 1.38 | 90% |
| | mixed; at 40 s the leader is killed, and 20 machines with 241 workers lose power for 10 s | off | 1.33 | 1.09, 1.27 | 90%, then 70% |

More than 500 machines were not available, so the cores of the earlier 1,000 were spread over half as many. That halves the
tunnels per machine, so the gain over 1.81 and 1.93 is not the code's alone. The targets were 1.15 and 1.25, and both are missed.
The floor of that `mixed`, with proofs, is 1.16.

- **The limit of `mixed` has moved to the leader.** The worker machines were 44% idle (median), against 8% before. Throughput took
  13 s to reach 4 GB/s, and the workers of the hot region had 9% of their rate in the first 10 s and 55% in the next.
  The run with faults was *faster*. It was ahead before the kill, and its second leader, on another machine, was less loaded. So the
  difference between two runs exceeds the cost of the faults, which one pair cannot measure. See [the leader's load](leader-load.md).
- **The failover no longer collapses.** A new leader was named after 1.8 s. Throughput went from 5.35 GB/s to 3.74 and 3.44 in
  its two worst seconds, and was back at 5.3 two seconds later.
- **`hotspot` loses 5 s at its start,** and then runs at 94% of the links. Its last three workers shared one machine.
- **Plain TCP** (`bench/fleet/control.py`: 30 sources per worker, pulls of 16 KiB) took at most 1.01 times the bound on both clusters, in runs of 20 and 30 s.
  On 100 machines it used 40% of a core, in Python, where `mixed` used 55 to 58%. On 497 it ran by mistake with 6 workers per machine and not 12,
  so it shows only that half the load fits there.
- **Requests with slack can wait 25 to 39 s for a byte** in `mixed` without any fault: 3 to 10 `stalled` events per run among 600 workers, and 19
  among 6,000. On 497 machines that included workers of the hot region, which have no slack, before their first byte. The caches were
  suspected, because their fetches pass a holder's queue, but the run without them had the same stalls. Not fixed in these runs.
- **Host affinity cost 0.13 here.** The launcher limits traffic within a machine too, so affinity restricts the choice of sources and saves no link.

### A livelock within a host

In `hotspot`, five workers of one machine stopped just before their end, when the sixth exited, and got no byte in the remaining 15 s.
The link model gives every worker its own address, and so had never run host affinity. With six workers per address, 2 of 40 seeds
at scale `small` took 29 and 32 s in place of 14.

A cell that a neighbor is still waiting for counted as a copy inside the host, and no budget admits a second copy. Once the one
assignment that entered the host had ended, each waiting assignment could only be replaced by a wait for another. A replacement now ignores
cells for which a neighbor waits on a neighbor. All 40 seeds then took at most 14.9 s. The fix has not been run on several machines.

### Lost runs

Two more runs were lost because holders published to the previous run's schedulers. Every launcher now waits for the end of the audit.
