# Who sends what with 400 hosts

## Problem

[At full size](full-size.md), the two holders of the hot region sent 23 and 26 GB, the median holder 8.6, and for 18 s they sent alone.
Holders sent 87% of all bytes.

Unless a row says otherwise, figures are **single runs** of `bench site` with `mixed`, seed 71 and a start of 2 s, on a machine with a load of 40 to 90, without LTO.
The leader's CPU time passes in virtual time, so repeated runs differ by about 1.5 s and by 0.1 in the ratio of the busiest holder to the median one.
All runs have [reports as differences](report-differences.md). A host's cores are busy for 27 to 30 s, so no schedule ends before about 31 s.

## Causes

A temporary build counted assignments, shortfalls and backlogs.

1. **A holder that its cores limit had 2.5 times its real rate.** It reports no busy time, and the meter takes such a source to be 40% utilized.
2. **Its late assignments were removed from its backlog,** since it reported free capacity. So the hottest holder looked free, and kept getting work.
   With `--report-busy-cores`, which makes the model's holders report that limit, the old planner met the targets: 34.0 s and a ratio of 1.25, against 39.0 s and 1.75.
3. **A new connection to a relay cost 3.2 of a budget of 4.5 rounds.** The cost grows with the open connections, and a host with 97 holders always has 64. It was fitted to assignments of 50 to 700 kB.
4. **A third of the assignments were rests.** A relay's assignment spanned more holders than it has fallbacks, and each region's rest then got an assignment of its own.

## What each change gains

50 hosts that stand for 400, and a leader at half of today's default cost.

| Change | Makespan, s | Hosts wait | Ratio | Assignments | Leader's CPU s |
|---|---|---|---|---|---|
| None | 39.0 | 23% | 1.75 | 37,700 | 7.8 |
| Only: late assignments stay in the backlog. Not used, since a slow receiver would block a source | 34.6 | 12% | 1.42 | 34,200 | 6.5 |
| Only: the connection's cost falls above 1 MB | 37.9 | 20% | 1.83 | 47,300 | 7.7 |
| Only: a busy leader scans 64 relays for dense ones | 37.7 | 22% | 1.69 | 39,300 | 7.7 |
| Only: late assignments at 3 receivers measure a holder | 34.7 | 12% | 1.48 | 38,600 | 7.3 |
| And no cell without a fallback | 33.5 | 10% | 1.46 | 30,500 | 7.0 |
| And the price of a holder's demand | 33.2 | 9% | 1.27 | 33,600 | 7.1 |

A busy leader also leaves a relay's shortfalls to the next search. That was not measured alone; replacements fell from about 1,000 to 100 per 4 s.

All 400 hosts. The first four rows have the cheaper leader. The others have the default one, and the agents' order of tasks.

| Variant | Median host; makespan, s | Hosts wait | Ratio | By holders; by hosts, GB | Leader's CPU s |
|---|---|---|---|---|---|
| None | 38.7; 40.6 | 21% | 1.39 | 792; 194 | 59 |
| The last row above | 35.6; 36.1 | 14% | 1.23 | 731; 260 | 58 |
| And the connection's cost falls above 4 MB | 34.4; 35.3 | 8% | 1.29 | 666; 343 | 53 |
| Above 1 MB instead, with the dense scan, and no relay is compared with a spare holder | 32.3; 34.4 | 3% | 1.15 | 676; 324 | 48 |
| Later code without the rule for spare holders | 40.5; 42.8 | 19% | 1.69 | 541; 462 | 37 |
| With it, once a holder's rate is proven | 33.9; 35.4 | 7% | 1.21 | 704; 314 | 29 |
| With the changes of the next section | 33.2; 35.2 | 6% | 1.15 | 737; 283 | 27 |

**More relaying is not better.** It costs the hosts' cores and the leader's time, so a holder with spare capacity should be used first.

Other workloads, 25 hosts, before and after: `hotspot` 31 and 25 s, `basins` 67 and 42 to 43 s (once 54 s, for one host; not traced). The later runs also have other changes of that time.
In the link model, 20 public and family workloads went from 1.405 to 1.403 in the geometric mean, and none lost more than 0.023. That was before the first and the third change below;
after them, 10 of those went from 1.304 to 1.297, and none lost more than 0.016.

## On 500 machines

One run each without and with faults, with the policy of the fourth row and many other changes: the median host took 46.6 and 39.1 s, and hosts waited 26% in the first.
The ratio was 1.52 and 1.54, and holders sent 65% of the bytes. The busiest holders were no longer those of the hot region.

In the first run, four holders fell to 20 to 70 MB/s at 11 s, and rose together at 35 s. The records do not show why. Three causes in the planner fit, and were removed:

| Possible cause | Change |
|---|---|
| A holder with a high price idles while its bytes have no usable relay, and its share of the demand grows | The price applies only as far as it has a backlog |
| Stuck or late reports lower the inferred rate, which lowers the throughput and so confirms itself | The rate stays at 70% of the peak or more. Lateness at relays is subtracted. An assignment stops loading its source after 6 rounds |
| A holder's reports stall, so it is suspect | A completed assignment counts like a report |

A fourth was not ruled out or changed: the holders lost their sessions, and were throttled to one receiver.
Hosts also waited 3 to 10 s for their last tasks, so an idle receiver's late assignment now gets its second source after one round, also from a busy leader.

**The model shows neither symptom, and no gain from these changes.** With 100 hosts, slow holders and stalled paths, five variants took 34.2 to 36.9 s.
With 25 hosts, the price that follows the backlog raised the ratio from 1.4 to 1.75.

## Rejected, and wrong guesses

| Option | Result |
|---|---|
| A receiver searches the entries of the most demanded holders first | 40.6 against 34.7 s. Holders idle while the hot bytes spread, and the rest is then relayed in fragments |
| Caches grow to their full size at once | 34.8 against 35.6 s, without the cost of new pages. So the eviction order is unchanged |
| The price of demand also while all uplinks are needed | `weak-uplink` lost 0.11 |
| A spare holder without a proven rate | 42 against 36 s with 25 hosts, where the prior is 10 times too high |
| The dense scan skips relays that are still receiving | `hotspot` 27.1 against 25.0 s |
| Bytes that a limited holder delays do not count toward a receiver's window | No gain on three workloads |
| A host that lags the others has a price as a relay | 0.2 to 1.4 s less in four pairs. It could idle the largest relays, and was not tried on uneven requests |

## What stands in the way

- **The hosts' cores:** 28 to 30 s in the model. With writes five times as fast, 100 hosts take 23 s for 14 s of work, while the leader's thread is saturated and most holders are at their limit.
- **Sparse selections.** `basins` waits for 24%: few relays have a host's bytes, comparing them is expensive, and holders still send 80%.
- **A ratio of 1.1 needs equal machines, or idle ones.** A faster holder sends more.
- A quarter to a third of the relays' assignments end short, mostly with cells that the relay has evicted or has yet to receive.
