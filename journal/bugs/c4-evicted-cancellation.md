# A cancellation ended with its record

**Found by.** The model tester `core`.

**Symptom.** A paused worker was cancelled. After 100,000 other requests it continued, and exited with 0.

**Cause.** Only the record told the worker of its cancellation.

**Fix.** The last 100,000 cancelled incarnations are kept apart from the records, without expiry.

**Alternatives.** Evicting cancelled records last was built first. It cannot help when all other records are active, or
after 24 h.

**Tests.** `cancellation_outlives_its_record`, `evicted_cancellation_resumes_request.py`.
