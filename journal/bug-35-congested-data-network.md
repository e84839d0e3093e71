# Congestion alone ended requests as unavailable

**Found by:** A model tester (`record`).

**Symptom.** 48 of 128 workers exited with 3 when the schedulers were on another network.

**Cause.** Only the round trip to a replica showed congestion.

**Fix.** Each probing pull now has a ping beside it. A ping reply after 100 ms or more marks the path as congested until 20 s after a fast one or a response, and for at most 60 s. All 128 complete. At first only a fast ping ended it, but a healthy holder is never pinged: a model tester (`check-detector`) showed that one pause then prevented every later confirmation.

Still open: 76 of them, and 19 of 128 with the schedulers on the same link, report the holder for a while. No response reaches them for 20 s while small packets pass, which is what a path that drops large packets looks like. Counting slow pings as evidence would leave such a path unreported whenever it is also slow. The next thing to try is on the holder: its kernel ends a starved connection after 8 s, which starts the series of failures.

**Cost.** A path that drops large packets and has a round trip of 50 ms ends with status 4, not 3.

**Tests.** `congestion_that_the_replicas_do_not_share_confirms_nothing`, `record/congested_data_network_ends_as_unavailable.py`; `record/congested_worker_link.py` for the open part.
