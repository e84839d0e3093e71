# 149: a task that had left its agent reported healthy holders after 1.5 s

**Found by:** A model tester (`overload`), from a run on 500 machines in which 22,355 of 128,000 tasks reported healthy data.

**Symptom.** Within 16 s of leaving, a task reported a holder that had been silent for 9.7 s, and exited with 3 for a file that had been absent for 2.4 s.

**Cause.** The time without an agent's word, and the age of the new watch, were subtracted from the 12 s of *every* range, also of a holder that had served the task since.

**Fix.** The agent passes on its evidence, and the task continues only those clocks. See [the design](../agent-handover.md).

**Tests.** `reports/departure_shortens_report_delay.py`, `reports/departure_confirms_brief_absence.py`, `reports/departure_fails_read_of_paused_holder.py`,
`reports/scheduler_pause_reports_healthy_holders.py`, and `monitor/tests/handover.rs`.
