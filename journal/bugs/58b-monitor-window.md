# Bug 58b: `iter_blocks` never warned of the first 128 KiB

**Found by.** A model developer, from the code.

**Cause.** The monitoring stream received the bytes of its window, and so no longer missed them.

**Fix.** It has a window of 0, which only the monitor may use. No attempt failed.

**Cost.** The request of a small dataset stays active until the iterator ends.

**Later.** The model tester `check-python` found that a loop which ended before the acknowledgement left its request active
(W8, `finished_iterators_leave_active_requests.py`). The monitor now waits for its first event before it cancels.

**Test.** `test_blocks_warn_of_the_first_bytes_of_their_files`.
