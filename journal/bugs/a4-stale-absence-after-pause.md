# Bug A4: a paused worker confirmed a loss that had ended

**Found by:** A model tester (`core`).

**Symptom.** 4 of 4 workers exited with 3 on `SIGCONT`, for a file that had been back for 30 s.

**Cause.** A pause did not postpone the deadlines of negative replies, so a reply that had waited in the socket counted as their repetition. A final reply also confirmed a report at any age.

**Fix.** A pause postpones those deadlines, and is noticed before a reply is applied. A confirmation needs a negative reply from at least 1 s after the last pause.

**Cost.** Status 3 comes about 3 s later after a pause.

**Tests.** `negative_reply_from_before_a_pause_is_neither_final_nor_a_confirmation`, `record/paused_worker_confirms_stale_absence.py`.
