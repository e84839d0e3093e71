# 166: a client of an agent did not learn of replaced schedulers

**Found by:** A model tester (`operator`).

**Symptom.** After all schedulers had moved and the agent was restarted, each read of a running client raised `RetryError`.

**Cause.** The agent forwarded no addresses, and a new agent connected for the task with that task's outdated configuration.

**Fix.** A task and its agent tell each other the addresses that they know, and the agent adds those of its own configuration. So an agent that an old client starts also finds the schedulers.
A task's addresses apply only to the connections of its own credential, and TLS authenticates each scheduler.

**Test.** `schedulers/client_of_agent_misses_replaced_schedulers.py`.
