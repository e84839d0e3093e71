# 160: a task blamed its idle disk for its agent's wait

**Found by:** A model tester (`overload`).

**Symptom.** `stalled` events with the reason `slow_output`, for outputs on a tmpfs.

**Cause.** The agent copied its receiver's reason to every task, and the receiver called its own copying into memory a slow output.

**Fix.** The receiver of an agent has no such reason. A task also takes over a reason only for its own holders, and `no_source` only for its own ranges. Otherwise it is `queued`.

**Tests.** `status/agent_blames_idle_output_disk.py`, `receiver_of_an_agent_never_waits_for_an_output`.
