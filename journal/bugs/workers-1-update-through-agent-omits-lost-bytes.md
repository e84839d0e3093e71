# Through an agent, an update ended with status 3 and omitted most lost bytes

A tester, which is a model, found it in the fix of bug 176. The holder died during the comparison, and the last report had 4.0 of 18.6 MB.

**Cause.** A report counted as exhaustive once it had the missing bytes, without those that wait for a probe. An agent knows only the missing ones, so
the clock of the others started when the task left the agent, and the request ended before they were reported.

**Fix.** An exhaustive report has both. The agent's evidence about a compared segment applies to all that the task lacks of it, if each holder is
overdue. The complete report now comes 20 s after the kill.

**Test.** `update_through_agent_omits_lost_bytes.py`.
