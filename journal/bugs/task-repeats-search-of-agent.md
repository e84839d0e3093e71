# A task repeated its agent's search for a faulty path

**Found by:** A model tester (`core`).

**Symptom.** With several replicas behind a path that drops large packets, the report came after 32 to 57 s.

**Cause.** The agent tried the holders in turn and passed on only its conclusion. The task then tried them in turn again.

**Fix.** The task [inherits](../agent-handover.md) the unsupported ranges with their clocks, and the unanswered attempts of their holders.

That left 31.3 s for some tasks. The control showed the same without an agent, for 9 of 16 workers and also in the previous release: the leader assigned the third replica only after 11 s.
So a pull that is unanswered for 5 s now causes one test of each other holder of those bytes. The latest of 12 reports then came after 23.5 s.

**Tests.** `reports/agent_doubles_detection_of_path_fault.py`, also with `CONTROL=1`, and `unanswered_pull_causes_one_test_of_each_other_replica`.
