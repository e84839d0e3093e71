# A task repeated its agent's search for a faulty path

**Found by:** A model tester (`core`).

**Symptom.** With several replicas behind a path that drops large packets, the report came after 32 to 57 s.

**Cause.** The agent tried the holders in turn and passed on only its conclusion. The task then tried them in turn again.

**Fix.** The task [inherits](../agent-handover.md) the unsupported ranges with their clocks, and the unanswered attempts of their holders.

**Test.** `reports/agent_doubles_detection_of_path_fault.py`.
