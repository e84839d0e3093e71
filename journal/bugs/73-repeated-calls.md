# `cancel` and `forget-node` were not idempotent

**Found by.** The model tester `scheduler`.

**Symptom.** After an election, one `cancel` also ended the rerun, and a successful `forget-node` exited with 2.

**Cause.** The client repeats a call whose reply is lost, and neither call named the state that it meant.

**Fix.** Both commands read first. A cancellation names the incarnation, and the removal of an absent node succeeds.

**Cost.** One more call each. `forget-node` waits until a new leader is 6 s old.

**Tests.** `repeated_cancellation_spares_a_rerun`, `removal_of_a_node_can_be_repeated_but_an_unknown_node_is_an_error`,
`forget_node_fails_when_repeated.py`. `repeated_cancel_ends_later_run.py` lost the reply of the read, so it now waits
for the log entry before the partition. It still fails on e2b03d5.

**The same elsewhere.** The model tester `check-raft` showed that a repeated `drain --cancel` ended a later drain. It
now names the drain (`repeated_drain_cancel_ends_later_drain.py`).
