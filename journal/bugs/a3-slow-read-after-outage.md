# Bug A3: one slow read after an outage ended a request

**Found by:** A model tester (`core`).

**Symptom.** After an acknowledgement that was 16 s late, one read of 7 s gave status 3.

**Cause.** After 20 s in which a holder had served nothing, its first negative reply was final, so that the waits did not add up. That is right for a missing file, but "blocked" only says that a read has taken 5 s.

**Fix.** Such a reply is still reported at once, but confirms the report only when it is repeated after 12 s.

**Cost.** Status 3 comes 12 s later for a holder that returns with a blocked disk.

**Tests.** `slow_first_read_after_an_outage_ends_no_request`, `record/slow_first_read_ends_request.py`.
