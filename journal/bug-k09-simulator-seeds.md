# Simulator seeds that failed (K9, K10, K24; K12 and K28 are open)

**Found by:** Long runs of the fault simulator.

**Symptom.** Intact leaves were reported (seed 1,194,217), a report stayed 10 s after a return (2,111,689), and one was late (1,102,378).

**Cause.** K9: two probes met corrupt leaves. K10: only a queued pull could show the return. K24: the model let an isolated holder open a connection to a new replica and queue heartbeats on it, which TLS does not allow.

**Fix.** K9: the holder verifies blocks after a failed proof (bug 53), in the model too. K10: a ping reply after a failed ping is evidence. K24: the model opens no such connection during a partition; no checker changed.

K12 and K28 remain in a few of 200 `holder-link` seeds. Their cause is the model's unbounded queue, whose messages no process can withdraw.

**Cost.** None.

**Tests.** `seeds_with_rare_faults_keep_every_promise`; the ignored `every_seed_of_a_slow_holder_link_keeps_every_promise` for the open ones.
