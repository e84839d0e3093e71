# 192: after a restore, `cep log --after` missed changes

**Found by.** The model tester `operator`.

**Symptom.** A collector had read up to some number, and a restore lost those entries. Its next call omitted a removal and a new list of readers, with status 0.

**Cause.** Entries were numbered consecutively, so the restored log used the numbers again.

**Fix.** A number is at least the entry's Unix time in milliseconds. A cursor beyond both the last entry and the leader's clock is refused. Entries of format 5 replay with their former numbers.

| Other option | Why not |
|---|---|
| Jump only at a new epoch | The restored schedulers accept changes before `cep recover` |
| Refuse a cursor beyond the last entry | The restored log can pass the cursor before the collector asks again |

**Cost and limit.** The numbers have 13 digits and gaps. If a leader's clock was ahead before the restore, a collector that first asks after that time has come still misses entries.

**Tests.** `log_numbers_repeat_after_restore.py`, `log_numbers_follow_the_time_and_a_later_cursor_is_refused`.
