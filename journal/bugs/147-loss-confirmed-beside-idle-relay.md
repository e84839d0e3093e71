# 147: status 3 although an idle relay had every byte

**Found by:** A model tester (`record`).

**Symptom.** The only holder was dead, and a slow task shared the reader's host. The reader exited with 3, and a reader on another host then got the whole file in 0.1 s.

**Cause.** The planner sent the reader to its slow neighbor, which deferred each pull for 8 s. Only an arriving byte, or a *saturated* relay
([A8](a8-busy-relay.md)), postponed a confirmation. Neither an unanswered pull nor an idle relay did.

**Fix.** The worker confirms nothing while a relay or cache that is not silent owes an answer for reported bytes, or has an assignment of them.
The leader names any relay that holds a lost cell, saturated or not, also one with the reader's own strided selection. Both rules end:
a relay stops counting after 8 s of silence, after two failures, or when it has sent all that it has.

**Left.** The leader does not name a relay that has only some of the reader's bytes of a cell. That one counts only while it is assigned.

**Tests.** `reports/slow_local_relay_confirms_loss_of_relayed_bytes.py`, `loss_is_not_confirmed_while_a_relay_that_is_not_silent_owes_an_answer`,
`idle_relay_with_all_bytes_of_a_lost_cell_postpones_its_loss`.
