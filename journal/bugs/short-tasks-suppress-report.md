# Short tasks of an agent suppressed the report of a slow task

**Found by:** A model tester (`core`).

**Symptom.** With 12 short tasks per second on the host, a stream with a blocked consumer never reported its dead holder.

**Cause.** Each task replaced the stream's receiver before that receiver's first check at 400 ms, and the agent vouched for the holders without any check.

**Fix.** A new receiver checks its holders at once. A status states the age of its evidence, and a task whose evidence is too old [goes on by itself](../agent-handover.md).

**Test.** `reports/short_tasks_suppress_report_of_slow_task.py`.
