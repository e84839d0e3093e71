# Bug V3: a remembered loss failed bytes that a relay had

**Found by.** The model tester `check-python`, with `remembered_loss_fails_relayed_read.py`. Within 8 s of a confirmed
loss, a read raised `UnavailableError` after 0.5 s for bytes of a relay that was paused for 3 s.

**Cause.** The fix of bug 57 concluded from 0.4 s without a relayed byte that there was no relay.

**Fix.** The timer is gone. The leader answers a session's first snapshot with `WorkerCommand::Unrelayed` if some missing
cell has no attached holder, and no relay, stage or cache offers a missing byte. Only that answer lets a remembered loss fail other
bytes of its holders. A leader gives no such answer in its first 6 s, in which relays may have yet to attach.

**Rejected.** Keeping the timer, and stopping it at the assignment of a relay: the planner postpones the assignment of
a busy relay, and may itself be late. Answering every snapshot: waiting workers repeat theirs during a failure, and no
read needs those answers. They also made seed 5 of the simulator's `holder-link` scenario hit its known stall (K28).
Of the seeds 0 to 199, 9 failed with those answers and 9 without any.

**Cost.** One more wire message. A read waits its own 20 s again if the leader still has a session with the holder that
the client cannot reach, or if the answer would need more than 1,024 regions or relays to be examined.

**Test.** `test_confirmed_loss_does_not_hide_a_paused_relay`, and
`request_is_unrelayed_only_without_holders_and_after_the_attachment_period` for the leader's conditions.
