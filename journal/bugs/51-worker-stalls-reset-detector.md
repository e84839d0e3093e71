# Each stall of a worker reset its detector

**Found by:** Model testers (`record`, `review`).

**Symptom.** No report in 120 s with a slow output disk, and none in 400 s with periodic pauses.

**Cause.** A pause discarded the failed probes. Writes to the output ran on the event loop, so a slow one was a pause.

**Fix.** A pause shifts the times, including the deadline of a pending probe, and discards only the errors that would confirm a report. Writes run on another thread. Reports now come after 19.8 to 23.3 s of running time.

A clock per range was not built. A holder that is merely slow must never be reported, so each such clock would still need the same evidence. Instead nothing restarts a wait, and the evidence for all ranges is gathered in parallel (bugs 52 to 55). Offloading only after a first slow write was rejected: that write may never return.

**Cost.** A thread per worker, and two wake-ups per response.

**Tests.** `periodic_pauses_of_the_worker_postpone_a_report_only_by_their_duration`, `pause_of_the_worker_withdraws_no_report`, and the three scripts of the bug.
