# Congestion alone ended requests as unavailable

**Found by:** A model tester (`record`).

**Symptom.** 48 of 128 workers exited with 3 when the schedulers were on another network.

**Cause.** Only the round trip to a replica showed congestion.

**Fix.** Each probing pull now has a ping beside it. A ping reply after 100 ms or more marks the path as congested until 20 s after a fast one or a response, and for at most 60 s. All 128 complete. At first only a fast ping ended it, but a healthy holder is never pinged: a model tester (`check-detector`) showed that one pause then prevented every later confirmation.

After that, 76 of them, and 14 to 19 of 128 with the schedulers on the same link, still reported the holder for a while. No response reaches them for 20 s while small packets pass, which is what a path that drops large packets looks like. Counting slow pings as evidence would leave such a path unreported whenever it is also slow. The holder's kernel ends a starved connection after 8 s, which starts the series of failures. That timeout must stay, since nothing else reveals a path that drops large packets.

The holder can tell the two apart: its ping reply now says whether the worker's host has acknowledged a response of 8 KiB or more from the last 8 s, on any connection. A slow ping with that flag is evidence. No worker of 128 reported in three runs.

Still open: if each worker has a host of its own behind the congested link, no other connection shows that its path works. 50 of 128 reported for a while. Counting deliveries to neighboring hosts would hide a host with a wrong MTU whenever its pings are slow.

We then measured whether any evidence of the worker's own could suffice, such as part of a response. A capture behind the link had 44 of 128 workers with a report. For 21 of them, no full-size packet arrived for 25 to 50 s, and for 14 of those for 30 s or more, while small packets passed: a full queue still has room for those. Such a path does drop all large packets for longer than a report may take, so we changed nothing.

**Cost.** A path that drops large packets and has a round trip of 50 ms ends with status 4, not 3.

**Tests.** `congestion_that_the_replicas_do_not_share_confirms_nothing`, `record/congested_data_network_ends_as_unavailable.py`, `connections_that_others_of_their_host_starve_cause_no_report`, `record/congested_worker_link.py`; `record/congested_rack_link.py` for the open part.
