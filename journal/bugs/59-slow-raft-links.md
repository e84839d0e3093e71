# Raft transfers over a slow link repeated without end

**Found by.** The model tester `scheduler`.

**Symptom.** At 1 Mbit/s, one seal blocked every commit, and an empty replica never caught up.

**Cause.** The timeout of a request assumed 256 KiB/s, and its retry had the same size.

**Fix.** The receiver reports each second while a request arrives, and the sender times out on silence.

**Tests.** `request_times_out_only_if_its_link_stops`, `replica_behind_slow_link_never_catches_up.py`,
`seal_over_slow_links_blocks_all_requests.py`. The last gave the seal 15 s after the end of a download, so a fast
download left 36 s in all, while the seal sends 5.2 MB and takes 41 s. Its deadline is now 60 s from the start, where it
was up to 115 s. It still fails on e2b03d5.
