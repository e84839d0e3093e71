# A6: a stream with all bytes in its window ignored `cep cancel`

**Found by.** The model tester `core`.

**How it showed.** The request was listed as cancelled, but the worker kept running, and exited with 0.

**Cause.** After its last event, the transfer discarded the end of its session while it waited for the consumer.

**Fix.** The transfer ends, and `cep get` exits with 1. An iterator of the library still returns the bytes that it has.

**Cost.** None.

**Test.** `record/buffered_stream_ignores_cancellation.py`.
