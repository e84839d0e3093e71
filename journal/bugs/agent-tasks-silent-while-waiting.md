# Tasks that waited for their turn at an agent were silent

**Found by:** A model, in a run on 500 machines.

**Symptom.** Without a fault, 2,891 of 128,000 tasks had neither a byte nor a `stalled` event for over 30 s.

**Cause.** The fix of [163](163-agent-starves-tasks.md) counted the bytes of a group's other tasks as a task's progress. That kept it from its stall timeout, but also suppressed its event.

**Fix.** The event follows the task's own bytes. The agent also fetches 4 KiB for a task that has had none for 15 s; see [the order of tasks](../task-order.md#tasks-that-wait-for-their-turn).

**Tests.** `progress/agent_starves_task_until_stall_timeout.py`, `wait_for_other_tasks_of_an_agent_counts_as_time_without_bytes`.
