# A stream learned slowly of losses ahead

**Found by:** A model tester (`record`).

**Symptom.** 32 of 88 holders were reported within 30 s. A stream from detached holders stalled.

**Cause.** Eight slots served both transfers and queries, and every lost byte had to be pulled twice, because holdings were only exact to cells.

**Fix.** A holder answers with its exact absences, and that list is a negative reply. The time of a report no longer depends on the number of lost bytes, which also answers the suspicion about 300 GB on one node. Up to 48 holders of lost cells are asked per 0.4 s, and the eight slots go to the window. 88 holders are reported after 18.4 s.

K47 stays: without a leader, nothing says which holders to ask, and all workers lose the leader at once, so asking all would be 2.4 million handshakes for 6,000 workers and 400 holders. A flag for damage in the heartbeats could lift it; it was not built. K45 and K46 stay too: a blocked file, silent damage and a partition change nothing that any process sees until a read or a packet meets them.

**Cost.** A worker connects to every holder of cells that the leader calls lost.

**Tests.** `stream_reports_a_loss_on_400_holders_beyond_its_window_without_a_pull`, and the two scripts of the bug.
