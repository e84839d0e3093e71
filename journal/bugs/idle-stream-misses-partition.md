# A stream with a full window did not notice a partition

**Found by.** A model tester (`check-python`), with chaos seed 4411.

**Symptom.** A stream was cut off from all peers for 41 s, during 30 of which its consumer was blocked. It printed no
report.

**Cause.** It sent no pull, so no connection failed, and the heartbeats remained evidence.

**Fix.** Such a stream pings its next holder every 8 s. An error counts like that of a pull.

**Cost.** One ping per 8 s and blocked stream. A partition from only later holders is still noticed at their first pull.

**Tests.** `stream_with_a_blocked_consumer_reports_a_partition`.
