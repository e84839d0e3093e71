# A Rust stream failed after a timeout of `next`

**Found by.** The model tester `clients`.

**Cause.** The consumer still counted as waiting, so a loss ended the stream although the holder returned before the next call.

**Fix.** The stream wakes its consumer every second, and counts it as busy if it is not polled again. A drop guard cannot work: a `Stream` keeps its inner future.

**Test.** `stream_outlasts_an_outage_after_its_consumer_has_dropped_a_call`.
