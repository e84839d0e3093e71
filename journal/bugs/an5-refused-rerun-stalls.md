# A rerun that the leader refused stalled without naming the limit

**Found by.** The model tester `core`.

**Symptom.** With 100,000 active requests, a rerun reported its loss, and then waited for the stall timeout.

**Cause.** Only a request without an earlier acknowledgement read the refusal, and only an attached worker can confirm a loss.

**Fix.** A worker that stalls with an unconfirmed report exits with 4 and the refusal. One that receives bytes, or waits for holders, continues.
An attachment or the loss of the leader clears the refusal. A first attempt waited for `Completion::Unavailable`, which needs the confirmation.

**Cost.** Without `--wait-for-holders`, such a rerun no longer outlasts the outage of a holder.

**Open.** After 8 s a rerun prints `acknowledged` for its earlier run, as it does without a leader, although a full table may have dropped that ended request.
No fix was tried. The same step lets a rerun finish without a leader.

**Tests.** `core/refused_rerun_never_confirms_loss.py`. `core/refused_rerun_prints_acknowledged.py` is expected to fail.
