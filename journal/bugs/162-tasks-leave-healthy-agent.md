# 162: 10 s without schedulers made tasks leave healthy agents for good

**Found by:** A model tester (`overload`).

**Symptom.** After a pause of the schedulers or of one holder, all tasks pulled by themselves. Their connections then filled the schedulers, which refused agents and `cep status`.

**Cause.** Without replicas, an idle holder is suspect for a moment before each ping. One status with such a holder made a task leave, that kind of departure
was final, and so was the task's switch to its own scheduler connections. At the connection limit, only nodes and replicas had reserved slots.

**Fix.**

- A task leaves only once a range has stayed unsupported for 6 s, and it returns after any departure. See [the design](../agent-handover.md).
- Whatever needs a client's own scheduler connections holds a `DirectLinkGuard`. Without one, the client returns to its agent's connection within 8 s.
- Nodes, agents and `cep status` ask for the service `priority-session`. At the limit, 16 such connections use spare descriptors, and each further one takes the slot of the newest task.
  Evicting from the first one on failed `node_waits_at_connection_limit.py`: the node displaced the very worker that was waiting for it.
  A reserve of slots would have lowered the limit for tasks, and any fixed size is too small for some cluster. Since the service is in the TLS hello,
  a refused task no longer costs a handshake.

**Tests.** `resources/scheduler_pause_makes_tasks_leave_agent.py`, `resources/returned_tasks_keep_scheduler_connections.py`,
`schedulers/scheduler_restart_locks_out_agents.py`, `schedulers/tasks_lock_out_agent_and_status.py`.
