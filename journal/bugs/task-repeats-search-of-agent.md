# A task repeated its agent's search for a faulty path

**Found by:** A model tester (`core`).

**Symptom.** With several replicas behind a path that drops large packets, the report came after 32 to 57 s.

**Cause.** The agent tried the holders in turn and passed on only its conclusion. The task then tried them in turn again.

**Fix.** The task [inherits](../agent-handover.md) the unsupported ranges with their clocks, and the unanswered attempts of their holders.

That left 31.3 s for some tasks. The control showed the same without an agent, for 9 of 16 workers and also in the previous release.
The first guess was that the leader assigns the third replica late, so a pull that is unanswered for 5 s now causes one test of each other holder of those bytes.
Two runs passed, and a later one had 31.3 s again. The request for a list opened a second connection, whose handshake counted as an answer and restarted the holder's 8 s.
A handshake now answers no pull of another connection. With both changes, the latest of 64 reports came after 26.0 s.

**Open.** In one full run of the fault scripts, none of the six tasks reported or received a byte within 70 s. That they all failed suggests a shared cause: the scheduler, the
holders or the machine. The script kept no events, and now prints them. It did not recur in 98 further runs, up to 26 at a time, and the kernel's neighbor table had not overflowed.
Two shared causes were then injected after the acknowledgements, once each. With the file system of all servers, outputs and logs frozen, the reports came after 20 to 23 s.
With the only scheduler paused, they came after 20 to 28 s. No product code calls `sync`, so a frozen file system of another script cannot block it.

**Tests.** `reports/agent_doubles_detection_of_path_fault.py`, also with `CONTROL=1`, and `unanswered_pull_causes_one_test_of_each_other_replica`.
