# Bugs AA2 and AA10: a path that failed without an error was not reported

**Found by.** A model tester (`core`).

**Symptom.** A holder behind a paused TCP forwarder had no report in 130 s (AA2). A worker that was cut off from 300
holders reported the first after 50 s (AA10).

**Cause.** Heartbeats counted until the kernel reported an error. A paused forwarder's kernel acknowledges everything.
At the limit of 64 connections, the worker closed each before its timeout.

**Fix.** Heartbeats no longer count for a holder that has owed a reply for 12 s, so pings decide. They still count if
they say that its server's timers are late, which explains the silence. A worker that closes a silent connection also
pings that holder, one at a time. The reports are complete after 22 and 24 s.

**Cost.** Two wire fields. Nothing confirms the report of a paused forwarder, so the request ends with 4. There is no
report while that holder is also short of CPU time.

**Tests.** `holder_behind_a_paused_forwarder_is_reported_until_it_answers`,
`partition_from_more_holders_than_connections_is_reported_in_time`, `record/hung_forwarder_is_never_reported.py`,
`record/many_unreachable_holders_are_never_reported.py`.
