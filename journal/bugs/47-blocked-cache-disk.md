# A blocked cache disk stopped downloads

**Found by:** A model tester (`record`).

**Symptom.** A download stopped at 13.6 of 17.8 MB although every holder was healthy.

**Cause.** Reads of cache files had no timeout. The worker applied its relay timeout per connection, and skipped it on one that also led to a holder.

**Fix.** A cache read that takes 2 s is a miss, and further reads are skipped until it returns, so the timeouts do not add up and no memory reservation is held for long. The worker times each pull of a relay or cache, and a late one no longer holds up pulls of the node's own files. The script completes in 3.1 s.

**Cost.** While one read hangs, that node serves nothing from its cache files.

**Tests.** `cache_that_never_answers_delays_neither_its_cells_nor_the_files_of_its_node`, `blocked_read_is_a_miss_and_suspends_reads_until_it_returns`, `record/blocked_cache_disk_hangs_download.py`.
