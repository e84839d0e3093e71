# The requests that decide a job's end

## Problem

At scale `small`, `basins` and `mixed` took 1.31 and 1.26 times the bound, where commit d4e35c2 [took 1.26 and 1.23](schedule-tails.md).
Real runs used an idle machine with 32 cores, one run each. Identical runs differ by about 0.04. The first run on a fresh machine took up to 0.3 more, and is left out.

## Where the time goes

Every link's counters were sampled four times per second. The last workers select rows of about 2,400 bytes, so their links have no slack. `basins`, seed 7401, which took 16.77 s:

| Part of the last worker's time | Seconds | Over the bound |
|---|---|---|
| The longest request's bytes | 12.42 | 1.00 |
| Whole leaves and each sibling hash once: its floor is 14.58 s | 2.16 | 0.17 |
| Further bytes on its downlink: headers, hashes, and its children's pulls and acknowledgements | 0.72 | 0.06 |
| An idle downlink, all within the first 7 s | 1.47 | 0.12 |

The holders are saturated for the first 10 s, while all downlinks together carry 70 to 85%. The budget shares a saturated source by remaining bytes, so every
worker loses some time, and one without slack cannot recover it. Which worker loses how much is chance: the three next ones were idle for 0.2 to 1.1 s.

**No single cause of the regression was found.** These suspects were tried:

| Suspect | Result |
|---|---|
| `search_divisor` | It stayed at 1 in most runs, and never exceeded 2.4 |
| `MAX_BATCH_DELAY`, `is_last` and `SUSTAINED_PULL_DURATION`, all off (a) | 1.324 to 1.282, and 1.280 to 1.264, for 17 to 19% more CPU time of the workers. They probably are a part of it |
| No doubling of pulls while timers are late (a) | Five pairs: -0.028, -0.040, +0.012, +0.030, -0.018. No gain beyond the spread |

(a) With an early form of the policy below.

## A preference for critical requests

A request is *critical* if its remaining download time is among the longest tenth of its job's, and near the job's remaining time.
The link model, over the class bound; geometric means of 8, 8 and 20 seeds from 8101 and 8201:

| Change for critical requests | `basins` | `mixed` | Family |
|---|---|---|---|
| None | 1.083 | 1.076 | 1.167 |
| A lower rank, which passes the queue of the source | 1.078 | 1.070 | 1.160 |
| That, and a cost without 80% of the source's backlog | 1.063 | 1.071 | 1.169 |
| A budget that is 2 rounds larger | 1.072 | 1.072 | 1.161 |
| Twice the lead | 1.079 | 1.071 | 1.160 |
| A price of 2 on their uplinks | 1.074 | 1.066 | 1.162 |
| All but the lead | 1.058 | 1.059 | 1.164 |

With all five, the last workers' downlinks were full from 0.5 s on, and `basins` took 1.250 and 1.245 on the seeds used for tuning, of which 7401 had taken 1.35. New seeds did not confirm that gain:

| | Without | All five | Only if the sources have slack, and the request has hardly waited |
|---|---|---|---|
| Real `basins`, seeds 8111 and 8112, over the bound | 1.274, 1.296 | 1.259, 1.262 | Not measured |
| Real `mixed` | 1.268, 1.202 | 1.283, 1.218 | Not measured |
| Real `hotspot` | 1.118 | 1.142 | Not measured |
| Model: `basins`; `mixed`, 6 seeds each | 1.077; 1.077 | 1.057; 1.065 | 1.069; 1.056 |
| Model: `weak-uplink`, 4 seeds | 1.179 | 1.227 | 1.171 |
| Model: the family, seeds 8241 to 8280: mean; p90 | 1.149; 1.36 | 1.181; 1.68 | 1.168; 1.52 |

A latency of 510 µs in place of 500 moves the first column's family to 1.150; 1.39. So the policy gains on the public workloads about what it costs the family, and **is not used**.
The last column is `experiments/critical-requests.patch`.

## What stands in the way

- **Seeds 8258 and 8266 of the family have a long tail,** and account for most of that cost. Over all variants they took 1.04 to 2.01; without any, 1.14 to 1.47. In a run of 8266 that took 1.86, the holders
  were at most 30% busy and the workers' downlinks 5% for the last 14 s. Its 167 workers request overlapping ranges over links of two rates. Their pulls were not traced. Without that tail, the policy may be worth its 100 lines.
- **The floor is 1.15 to 1.19 times the bound** for these two workloads. Only smaller leaves or shorter hashes would lower it.
