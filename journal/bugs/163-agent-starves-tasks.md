# 163: an agent gave some tasks no byte until their stall timeout

**Found by:** Model testers (`overload`, `record`).

**Symptom.** Without a fault, half of 200 equal tasks, a small task within a large one, and a stream exited with 4 while their agent filled the link.

**Cause.** A receiver pulls the union of its tasks in no order of tasks, but each task measured its own time without a byte. And any task joined any group that covered it.

**Fix.** The status carries the idle time of the task's receiver, which counts as the task's unless that is waiting for its own output. The wait is bounded by the size of the group:

- A task shares no receiver with dissimilar work of over 8 times its size, and a stream none with downloads.
- Tasks of different jobs share one only if half of the smaller selection is common.
- Tasks that start 30 s apart never enlarge each other's group.

Two receivers of a host still pull a byte once, unless both have it in flight at the same time: each learns of the other's blocks from the cache.

**The order of tasks** was [built, and removed again](../task-order.md). So equal tasks of one group can still get most of their bytes late.

**Tests.** `progress/agent_starves_task_until_stall_timeout.py`, `progress/small_task_waits_for_large_task_of_its_agent.py`,
`progress/stream_through_agent_stalls_while_source_sends.py`, `task_that_waits_for_its_turn_at_a_receiving_agent_is_not_stalled`.
