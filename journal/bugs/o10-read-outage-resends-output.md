# O10: a read outage of the state made a rerun fetch durable bytes again

**Found by.** The model tester `check-outputs`, for the journal. A model review found the same for the payload.

**How it showed.** After 20 s of EIO on `journal`, or 2 s on `payload`, a loop of reruns received durable bytes again.

**Cause.** An unreadable journal counted as damaged after 15 s, and an unreadable payload at once. Some unreadable pages
have to be given up: after a failed writeback, ext4 returns EIO for them until they are written again.

**Fix.** The timer is gone. A run that sees an fsync fail, its own or that of a killed run, creates the empty file
`damaged`. Only with that file do unreadable bytes count as lost, in a resume and in the final check. Otherwise the run
exits with 1.

**Failed attempt.** The first fix kept `damaged` for good, so a later outage cost all bytes (Q2, found by the model tester
`check-outputs`; `worker/stale_damage_marker_resends_output.py`). A run now removes it once it has read the whole state
without an error, and has synced.

**Alternatives.** Recording the journal's synced end was rejected on paper: a payload page can have both synced and
unsynced blocks, and it costs a write per sync.

Within a run, a block that a relay fails to read is still fetched again, since its receivers would otherwise keep asking
for it. Its record stays in the journal.

**Cost.** A bad sector in the state now needs the user, who creates `damaged` as the message says. No timeout can tell
it from an outage.

**Test.** `worker/long_read_outage_resends_output.py`; `worker/resume_trusts_failed_writeback.py` for the other side.
