# A failed stream was listed as complete, and a cancelled one did not exit

**Found by.** Leads of the model tester `worker`.

**How it showed.** A stream exited with 1 on a closed pipe, and `cep requests` showed `complete`. After `cep cancel`, a
stream waited for its blocked consumer.

**Cause.** The outcome was recorded when the last byte had arrived in the window. The command always waited for its
writer.

**Fix.** The outcome is recorded when the reader has reached the end, or has stopped. A cancellation during the transfer
ends the command at once.

**Test.** `stream_whose_pipe_is_closed_is_listed_as_failed` and `cancelled_stream_exits_while_its_consumer_blocks` in
`crates/cep/tests/cluster/standard_streams.rs`.
