# Bugs K12 and K28: useless responses filled a slow link

**Found by:** Long runs of the fault simulator. They were not reproduced on real processes.

**Symptom.** In a few of 200 `holder-link` seeds, no worker progressed for 120 s (K28), or a removed version stayed cached (K12).

**Cause.** We had blamed the model's unbounded queue for both. That explains only K12: a real source admits responses as fast as its link drains, so its other messages pass them. With a queue of at most 8 s in the model, two defects of the product remained.

| Step | Failing seeds of 200 | What filled the link |
|---|---|---|
| Bounded queue, and handshakes on liveness links | 14 | Replies to probes: 8 kB/s in one trace |
| Probes are 4 of their round trips apart, at most 8 s | 11 | Handshakes of stages, which real stages do not have |
| The model's stages use no handshake | 2 | Responses that had waited for 2 to 8 minutes, and whose leaves relays had delivered |
| A worker cancels a pull whose response it would drop | 0 | |

**Fix.** All four steps. No checker, limit or seed changed.

**Cost.** One more wire message. On a path with a round trip of seconds, a partition is noticed up to 8 s later.

**Tests.** `superseded_pulls_do_not_fill_a_slow_holder_link`, `source_with_slow_replies_gets_one_probe_per_interval`, and with `--ignored` all 200 seeds.
