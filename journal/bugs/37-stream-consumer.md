# A stream failed before its consumer reached the loss

**Found by:** Model testers (`worker`, `record`).

**Symptom.** Status 3 for an outage that had ended 15 s before the consumer read. This file is about streams, not `iter_blocks`.

**Cause.** Bytes in the pipe and in the pending write counted as consumed.

**Fix.** A report or a stall ends a stream only while its reader asks for the next byte. The command asks only once its pipe is empty or has no reader.

**Cost.** A consumer that waits for the exit before it reads no longer gets status 3.

**Sockets.** Bytes in a socket on stdout still counted as consumed: status 3 after 100 kB of 10 MB. The model tester `core` found this independently, as A10. The command now also waits until `SIOCOUTQ` is 0, which for a Unix socket means that the consumer has read. No sender can see the receive buffer of a TCP peer, or the buffers behind a program such as `cat`: bytes there count as consumed. That has no fix: a consumer that has read everything and one that has read nothing send the same acknowledgements, and the first must get its status 3. The script that demanded otherwise is replaced: `docs/cli.md` defines "consumed" for each kind of stdout, and `worker/stream_fails_only_at_consumed_loss.py` tests both sides of each boundary.

**Tests.** `stream_ends_at_a_loss_only_once_its_consumer_asks_for_it`, `worker/stream_fails_before_consumer_reaches_loss.py`, `worker/stream_to_socket_fails_before_consumer_reaches_loss.py`.
