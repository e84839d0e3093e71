# Bug L3: a read waited for the loss of a concurrent one

**Found by.** The model tester `clients`, with `concurrent_read_shares_loss.py`. It also saw that a cancelled read stays
`active`, and suspected that a shared request can exceed the limit of a selection.

**Cause.** Reads that start within 2 ms share a request, whose bytes were released only at its end or after a report.
Dropping a read aborted its transfer, which then recorded no outcome.

**Fix.** A shared request releases its complete reads with each progress event, and any request does so when it fails. A
dropped read cancels its request. A shared request has at most 16,384 patterns.

**Test.** `test_read_does_not_wait_for_the_loss_of_a_concurrent_one`.
