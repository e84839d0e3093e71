# `replicate` did not repair damage when a surplus copy existed

**Found by.** The model tester `replication`.

**Symptom.** `scrub` kept exiting with 1 and recommending `replicate`, which copied nothing.

**Cause.** A batch ended as soon as it had enough copies.

**Fix.** It then asks the other holders for the damage that they know of, which reads no byte, and repairs it. A failed
repair is listed, and leaves the status 0, since the version has its N copies.

**Cost.** One more call for each surplus holder and batch. A deleted surplus replica is replaced by a pinned copy.

**Tests.** `replicate_repairs_surplus_copies`, `replicate_leaves_scrub_damage.py`.
