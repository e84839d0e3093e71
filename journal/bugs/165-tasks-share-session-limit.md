# 165: the tasks of an agent shared one limit of 4,096 sessions

**Found by:** A model tester (`limits`).

**Symptom.** Beside 8 tasks with 520 streams each, every other download of the host exited with 4.

**Cause.** The agent forwards all sessions on one connection, and the scheduler's limits are per connection.

**Fix.** An agent's connection has 16 times the limits of sessions, calls and unsent messages. The agent applies the limit of 4,096 sessions to each task.
Sending a refused task to a connection of its own would not have sufficed, since the agent's receivers need sessions too.

**Test.** `progress/tasks_of_agent_share_session_limit.py`.
