# Bugs K12 and K28: many workers overload a very slow link of the holders

[Admission control](../admission.md) has since fixed both. This is the record of the earlier attempts.

**Found by:** Long runs of the fault simulator.

**Symptom.** In a few of 200 `holder-link` seeds, no worker progressed for 120 s (K28), or a removed version stayed cached (K12).

**First attempt.** We assumed that a real source admits responses only as fast as its link drains, and limited the model's queue to 8 s without a measurement. All 200 seeds then passed after these steps, of which the second and fourth changed the product.

| Step | Failing seeds of 200 | What filled the link |
|---|---|---|
| Bounded queue, and handshakes on liveness links | 14 | Replies to probes: 8 kB/s in one trace |
| Probes are 4 of their round trips apart, at most 8 s | 11 | Handshakes of stages, which real stages do not have |
| The model's stages use no handshake | 2 | Responses that had waited for 2 to 8 minutes, and whose leaves relays had delivered |
| A worker cancels a pull whose response it would drop | 0 | |

**Measurement.** That assumption was wrong: a source sees only the queue of its own device. We ran the release build of 48b1ed0 with 96 workers on 12 hosts, and 6 holders behind one `tbf` queue between two bridges. The workers read overlapping parts of 600 kB for at most 420 s, and the version was then removed. The delay is the queue's backlog over its rate, sampled every 0.5 s. Each row is one run on a busy machine.

| Link | Queue limit | Longest delay | Complete, status 3, running | Longest time without progress | Caches empty after |
|---|---|---|---|---|---|
| 12 kB/s | 6 kB | 0.5 s | 0, 80, 16 | 220 s | 0.2 s |
| 12 kB/s | 64 kB | 5.3 s | 0, 80, 16 | 130 s | 11.3 s |
| 12 kB/s | 1.5 MB | 125 s | 1, 95, 0 | 38 s | over 105 s |
| 12 kB/s | 64 MiB | 277 s | 0, 96, 0 | 43 s | over 105 s |
| 50 kB/s | 10 kB | 0.2 s | 2, 0, 94 | 14 s | 0.2 s |
| 50 kB/s | 250 kB | 5.0 s | 96, 0, 0 | 5 s | 0.0 s |
| 50 kB/s | 64 MiB | 40 s | 13, 83, 0 | 17 s | 4.9 s |
| 125 kB/s | 25 kB | 0.2 s | 96, 0, 0 | 1 s | 0.2 s |

Real TCP fills any queue, so the model's limit is undone. Both bugs occur on real processes, and so does status 3, which the model lacks because its queues cause no kernel timeout. Without the limit, 1 of the 200 seeds fails (5,000,193, K28). After a later change, 5,000,145 shows K12 again.

**Cause.** With a long queue, the first windows of all workers exceed the kernel's timeout of 8 s. Every connection of the holders then fails, those of heartbeats and of the session too. With a short one, each of the 576 pairs of a worker and a holder keeps probing. At 50 kB/s, a capture showed 87 new connections per second, and 3 kB/s of responses. The rest were acknowledgements (14), handshakes (10), traffic to the schedulers (10), SYN-ACKs (7) and other small packets.

**Partial fix.** A lack of heartbeats confirms no loss for 40 s after a slow ping reply on a path whose pulls fail. In runs of 150 s, 6 workers of the first row then exited with 3, and 67 of the second.

**Why it stays open.** Behind a queue of minutes, no connection to a holder succeeds, as in a partition. Only a limit on the unacknowledged bytes of all its connections could prevent that queue. Receivers that are cut off would then hold that limit, and stop a healthy holder; we did not try it. Fewer probes would delay the withdrawal of reports, and only lower the rate at which this begins.

**Cost.** One more wire message. On a path with a round trip of seconds, a partition is noticed up to 8 s later. If a holder dies under congestion, status 3 comes up to 40 s after its last ping reply.

**Tests.** Expected to fail: `record/slow_holder_link_delays_cache_removal.py`, `record/probes_fill_slow_holder_link.py`, `workers_progress_behind_a_very_slow_holder_link` and `removal_passes_the_queue_of_a_very_slow_holder_link`. The last two replace the ignored test of 200 seeds. Passing: `superseded_pulls_do_not_fill_a_slow_holder_link`, whose seed 5,000,145 is now a test that is expected to fail (5,000,193 happens to pass again), `source_with_slow_replies_gets_one_probe_per_interval`, and `lack_of_heartbeats_confirms_nothing_while_slow_pings_are_answered`.
