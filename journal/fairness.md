# Fairness between credentials and jobs

## Problem

Beside a long job, a read of 1 MiB took 10.6 s in place of 0.17 s, and a download got 2% of a holder that was being drained. A job was 40% slower
beside one with which it shared nothing. There were three causes: sources served pulls in the order of their assignments, the planner had one
round and one remaining time for all requests, and a request's share of a saturated holder was its remaining bytes.

## Design

A `Share` is an owner (the hash of the credential's name, and its weight), a job, and a flag for the job's short requests.

- **Sources enforce shares** with a three-level start-time fair queue (`cep-core/src/fair_queue.rs`), for the link and for each disk. That covers direct
  reads and pulls without a leader. An idle flow restarts two recent responses behind the others, so that it keeps its share across a round trip.
- **The weight is in the certificate.** Every source and the leader then know it, authenticated, without replicated state. A change needs a new credential.
- **The job is not replicated.** It is sent with each attachment, as the location is, so no stored format changed.
- **The planner gives each job a time scale, and each link a backlog per job.** With one job, the plans of the model were identical to the earlier ones.

## Each step by itself

Link model, scale `small`, seed 1, seconds. "Small" is the slowest of 32 requests of 1 MiB, each a job of its own, for which a fair share takes 0.21 s.

| Step | 8 workers beside `disjoint` (alone: 1.29) | `mixed` beside a separate job (alone: 14.5) | Small, beside `mixed` | `hotspot`, a job per worker (one job: 13.9) |
|---|---|---|---|---|
| No jobs (the small ones in the long job) | 7.44 | 20.5, measured earlier | 2.46 | |
| Fair queues at the sources | 3.30 | 18.5 | 1.44 | 14.1 |
| And a time scale and a backlog per job | 1.41 | 15.7 | 0.57 | **22.8** |
| And the delay of a fair queue as the cost; no stage on another job's holder | 1.33 | 14.7 | 0.49 | 14.5 |

Two guesses were wrong.

- **A job's own backlog is not its cost.** 192 jobs each saw an empty holder, and all queued there. The cost is now the delay of one new assignment
  in a fair queue, which equals the whole backlog among similar jobs. Only first copies ignore it, or 50 long jobs would starve a short one.
- **The "separate" jobs shared links after all:** the long one put stages on the other's holders. With `staging=false` the difference vanished.

`mixed` with a job per worker takes 15.6 s in place of 14.4 s: equal shares at the holders are not the order that is best for the makespan.

## Within one job

Most requests without Slurm have no job name, so small ones must be fast inside a job too.

| Option | Small, beside `mixed`: median; slowest | Beside `disjoint` |
|---|---|---|
| None | 1.64; 2.46 | 1.65; 3.39 |
| Pass all queues if shorter than two rounds, and no bytes are shared | 1.47; 3.48 | 0.75; 2.29 |
| **Below 1/8 of the job's mean size: a share of its own inside the job** | 0.37; 0.71 | 0.30; 1.05 |

The first option fails because a snapshot job needs nearly every byte. Strict priority was rejected, since a stream of short requests would starve the job.

The mean wait of `disjoint`, whose requests are equal (seeds 1 to 3; before: makespan 12.8 to 13.0, wait 12.7 to 13.0):

| Preferred requests | Makespan | Mean wait |
|---|---|---|
| Those below the mean remaining time, gradually | 12.9 to 13.2 | 9.9 to 11.2 |
| The shortest, whose links add up to the job's rate, gradually | 13.0 to 13.4 | 10.5 to 10.6 |
| 0.4 of that rate | 13.4 to 13.5 | 9.7 to 9.8 |
| **0.6 of that rate, as a threshold, up to an urgency of 0.5** | 12.9 to 13.2 | 9.7 to 9.9 |

It costs 1.2% of that makespan. On seeds 801 to 840 of the family, both changes together move the geometric mean over the floor from 1.263 to 1.264, the
median from 1.18 to 1.15, the p90 from 1.63 to 1.71, and the mean wait from 8.81 to 8.41 s.

## Real processes

`bench/python/fairness.py --duration 8`: two holders of 25 MB/s, and a long job of 16 workers. One run each, four clusters at a time on 8 reserved cores of a busy
machine. The times of `cep get` include its start. The limit is 1.5 times the time at a fair share, plus 0.2 s, or 2.2 s with a fault. Seconds:

| Request | Fault | Count | p50 | p99 | Maximum | Limit | Long job's loss |
|---|---|---|---|---|---|---|---|
| `cep get`, 64 KiB | | 147 | 0.027 | 0.052 | 0.110 | 0.204 | +0.6% |
| 1 MiB | | 119 | 0.058 | 0.108 | 0.467 | 0.263 | +2.2% |
| 20 MB | | 16 | 0.83 | 1.12 | 1.12 | 1.40 | -1.9% |
| 1 MiB, another job of the same credential | | 122 | 0.058 | 0.079 | 0.371 | 0.263 | -2.2% |
| 1 MiB, the same job | | 116 | 0.060 | 0.122 | 0.412 | 0.263 | -4.2% |
| 1 MiB | Leader killed; paused | 109; 108 | 0.06 | 0.09; 0.35 | 1.01; 1.10 | 2.26 | |
| 1 MiB | Holder killed; paused | 172; 140 | 0.10 | 0.15; 0.20 | 0.28; **2.84** | 2.33 | |
| Direct read, 1 MiB (a) | | 113 | 0.063 | 0.121 | 0.551 | 0.263 | **+8.0%** |
| The same (a) | Each of the four | 110 to 312 | 0.06 | 0.09 to 0.27 | 0.45 | 2.26 | |

(a) An earlier commit, without reserved cores, at a load average of 100.

Two jobs without a common node changed each other's time by -5.2% to +3.4% in five runs on reserved cores, and by up to +14% without. Three further runs of 1 MiB had maxima
of 0.10, 0.18 and 0.35 s. That last one was the final request, during which the benchmark's own threads compare the long job's outputs. The other maxima were not traced.

## What remains

- The `cep get` that meets a paused holder took 2.84 s in both runs, which suggests a timer. It is under 1% of the requests only because they run one at a time.
- The fair queue of a disk has a unit test, but no measurement on a real disk. The mean wait of `disjoint` was measured only in the model.
- A receiver reports no rate in its first 250 ms, so a short request is planned at the prior, which a long job at saturated holders makes low.
- A receiver's own link and a location's link are shared by TCP, per connection. So are a source's memory for responses (first come, first served),
  uncached reads that bypass the disk queue, and the slots of a throttled node (by credential only).
- A cache's fetches belong to the cluster's share, and not to their reader's. `cep requests` does not show the job.
- The first-copy flow and the holders' prices know no jobs. A job's time at a holder is estimated from its part of the backlog.
- The rates of locations are averaged over the mean round of all jobs.

## Shortest first is off by default

With it, `finish_time_ignores_slowest_link.py` failed in 5 of 6 runs: the predicted time fell to 0.05 of the true one. A preferred request takes a full window of assignments,
and a source serves them in the order of issue. The one request on a slow link then waited behind those bursts, and fell from 93 to 72 kB/s for seconds, although it decides the makespan.
The planner does not know that this link is slow, since it lowers an estimate only while the sources have free capacity.

| Option | Runs that pass |
|---|---|
| A worker keeps its path's rate in the status until its pulls wait twice as long at the source. This treats only the symptom | 1 of 6 |
| **`order_unshared=false`** | 8 of 8, with predictions of 0.91 to 1.15 |

So the target of 10 s for the mean wait of `disjoint` is missed by default. Not tried: give the planner the path's rate that workers already report for the status, and order
no job in which some request has no slack.

## A second attempt

`experiments/ordered-requests.patch` has three changes. A worker reports whether its pulls wait in its sources or on its path, so that the planner learns of a slow link behind a saturated
holder. A job is ordered only while its sources need longer than its workers' links. A request is deferred only if it has shown half of the rate that it needs.

The link model. In the first two columns, a worker of 100 or 125 kB/s decides the makespan, and shares a holder with 8 fast ones.

| Rule | It starts 0.3 s late | It starts with them | `disjoint`, seeds 1 to 4: over the class bound; mean wait |
|---|---|---|---|
| No order | 41.9 s | 49.8 s | 1.024; 12.8 s |
| Order, as with the setting today | 42.0 s | 60.7 s | |
| And the reported rate | **51.6 s** | 58.4 s | |
| And only if the sources limit the job | 42.1 s | 60.0 s | 1.036; 10.2 s |
| And deferral only with a shown rate; two constants retuned | 42.0 s | 50.4 s | 1.042; 9.7 s |

The reported rate alone made it worse: the job's remaining time and its round grow, and so do the bursts. The second column had another cause, which was not known: the slow worker was deferred for 10 s before it had been measured.

The last row protects the slow worker, but `finish_time_ignores_slowest_link.py` still failed in 3 of 6 runs, and passed 4 of 4 beside them without the order. Two failures were in the variant with a slow and a fast
holder (predictions of 1.4 and 3.0 times the true time), which has no slow worker. So the prediction must first be made independent of the order. The order also costs 2% of the makespan, and stays off.

## The paused holder

The model reproduces it: requests of 1 MiB that start within 1.3 s of the pause take 2.9 to 3.0 s, and later ones 0.23 s. A larger budget for the second source changed nothing. By the code, a second source takes no
leaves that are in flight, and a request this small has pulls in flight until its own `MIN_STALL_TIMEOUT` of 2.5 s. Not tried: release those pulls once a probe is unanswered and the leader has named a second source.
