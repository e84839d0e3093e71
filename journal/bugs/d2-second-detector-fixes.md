# Bugs D2 to D7: gaps and regressions of the detector's fixes

**Found by:** A model tester (`check-detector`). The scripts are in `tests/faults/record`.

| Bug | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| D2 | A replica whose path had returned stayed unused (regression of bug 38) | It stayed in the list of unreachable holders, although it was no longer probed | The list has only holders that are probed | `returned_replica_stays_unused.py` |
| D3 | Status 3, since nodes that had been unreachable earlier were never routes | The same, and failed pulls counted without end | They count for 20 s. Nodes without any are preferred | `healed_partition_excludes_route.py` |
| D4 | Without any reachable scheduler, 9 of 48 truncated parts were reported in time | The fix of K47 needs one replica | Such a worker pings every holder anyway, so the reply now has the damage ID. All are reported after 27 s | `damage_without_schedulers_is_reported_late.py` |
| D5 | Status 3 for a file that had been back for 43 s, behind a partition | A final negative reply confirmed at any age | It confirms for 12 s after the holder's last one | `stale_absence_ends_partitioned_stream.py` |
| D6 | A relay with a blocked disk cost 60 s, not 15 (regression of K28) | The answer to a cancellation made it look responsive | A cancelled pull is answered only once it has been read | `blocked_relay_stalls_repeatedly.py` |
| D7 | Z4 with 40 files of 3 MB: reports after 35 to 48 s | Reads from the page cache looked like a recovery | A refused file stays refused until its lane recovers, and small uncached reads have a lane of their own | `cached_read_withdraws_report.py` |

A remainder of D7 is open. In 1 of 19 runs, the last 1.1 of 79 MB were reported after 34.5 s; before the fix, 7 of 16 runs failed. Later, 1 of 10 runs reported its last 131 kB after 30.5 s. Files in progress are mostly cached, so their samples succeed, and the windows let direct pulls find only a few per 5 s. Sampling up to 18 leaves of such a file did not help (3 of 24 runs failed), and was dropped. Two of those runs also withdrew part of a report, probably because cached blocks that had waited beside a blocked one counted as a recovery. Ignoring old responses would also ignore the recoveries of a slow disk, which risks a false status 3.

The tester's leads also showed that the count of blocked segments was never reset, and that a skipped probe lengthened every later round trip (`probe_that_was_never_sent_does_not_lengthen_later_round_trips`). Both are fixed.

**Cost.** A blocked device can hold 256 more threads per version.
