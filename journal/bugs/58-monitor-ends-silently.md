# Bug 58: `iter_blocks` never warned after an outage of the scheduler

**Found by.** The model tester `python`, with `iter_blocks_omits_loss_warning.py`. The model tester `clients` saw in the
code that `Client.stream` logs only during a call.

**Cause.** Nothing read the error of the monitoring stream. Warnings wait in a queue until Python takes them, which
nothing did between the calls of a stream.

**Fix.** `Client::monitor_availability` logs the error of its request, and replaces one that may succeed later. While a
stream is open, fsspec's event loop logs the queue every second.

**Test.** `test_blocks_are_monitored_after_an_outage_of_the_scheduler` and `test_stream_logs_a_loss_between_calls`.
