# K15: `cep status` named the worker's link when the rack's link was the limit

**Found by.** The link model; see `status-page.md`. 65 of 159 samples behind a saturated rack blame the worker's own
link.

**Cause.** Capacities are estimated from the highest rates, so both links look full at a steady rate. The leader is not
given the real ones.

**Failed attempt.** Naming both links when both look full left 4 wrong samples of 158. In a rack with spare capacity, 42
of 44 samples then named the rack too, and the existing test had to be weakened. That change was undone.

**Second failed attempt.** The worker's link was named only after its rate had stayed within 25% for 2 s, since a share of
a rack's link varies. Both tests of the link model then failed. Four real workers on one host, about 160 samples each:

| Real limit | Samples that name the worker's link: before | After |
|---|---|---|
| The host's 32 Mbit/s, with a queue of 200 ms | 36 | 30 |
| The same with 20 ms | 125 | 76 |
| `--download-limit` of each worker | 160 | 142 |

Equal shares of one link look like equal links of that size, so rates cannot decide this. The worker would have to report
its own limit: the time that it waits for its disk or its limiter, and the speed of its interface, which a virtual one lacks.

**Fix.** The status claims only what the leader knows: "limited by the worker's disk or link, or a link that it shares".
It still names the rack's link in the other samples. It cannot tell the two apart any better than before.

**Test.** `saturated_rack_is_never_blamed_on_its_workers`, which now rejects any reason that names only the worker.
