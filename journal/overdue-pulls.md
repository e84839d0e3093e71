# A second source for pulls that are in flight

## Problem

On 500 real machines, 2d125911 had 3 holders that were 5 to 10 times slower than the others. The median host needed 3 s for the last 2% of its tasks, and a tenth of the hosts 10 s, while they received nothing.

The leader gives a late assignment a second source, but the receiver asked that source only for leaves that were not in flight. A source that answers probes is never *slow*, so a holder kept
its pulls without a limit, and a relay for 15 s. At the end of a request, all remaining leaves are in flight. I found this by reading the worker, not in a trace of that run.

## Options

[`bench site`](full-size-model.md) with 100 hosts of 60 tasks, and `--hosts 200 --startup 1s --write-rate 400MB --holder-slowdown 10`. Each number is the median host's time in seconds, for one seed. Without a tail it is about 6.1 s.

| Option | Seeds 1 to 3 | Seeds 1 to 6, run again | Decision |
|---|---|---|---|
| Before | 7.5, 10.0, 8.7 | 7.5, 10.6, 6.6, 13.3, 9.7, 8.6 | |
| A later assignment from another source takes over the overdue pulls | 8.4, **15.5**, 8.0 | | Not used. Probably a partial relay supersedes the pull and passes its rest to the slow holder, which then sends those bytes twice |
| Only an assignment none of whose sources has the pull | | 6.7, 10.3, 6.3, 8.6, 8.7, 6.4 | **Chosen.** The mean falls from 9.4 to 7.8 s |

The pull becomes late, so the first response is stored and the other pull is cancelled. Two conditions bound the repeated bytes. No other pull occupies the receiver's link, and the pull is 16 times
as old as it would take at the receiver's peak rate. A receiver whose sources are all slow therefore repeats nothing.

## Cost

In the link model, workers received at most 0.3% more bytes in 24 runs of the public workloads and `family`. Their ratios changed by -0.07 to +0.02, apart from +0.07 for one seed of `weak-uplink`. Twelve more seeds of that had a mean of +0.001.

## What it does not help

- With `--stall-duration 10s`, the makespan stays at 10 to 11 s: the last hosts end when their paths return, probably because they need bytes that only such a path has.
- In the remaining tail, the slow holders still send at their limit. I did not trace how many of those bytes a relay had.

The change has run only in the model and in tests. Its test is `second_source_takes_over_overdue_pulls_only_at_a_receiver_with_a_higher_rate`.
