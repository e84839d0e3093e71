# A blocked output disk stopped reports and the stall timeout (also C1)

**Found by:** A model review, and a model tester (`core`).

**Symptom.** No report, no `stalled` event and no exit. In Python, every other call of the process hung too.

**Cause.** Writes, relay reads and the save of the holders ran on the event loop, and the last sync had no limit.

**Fix.** All three run on other threads. The last sync and the rename announce the stall `slow_output`, and end at the stall timeout. Writing a partial output only announces it, because it copies the whole output. The last sync first waits for the writes on other threads.

**Cost.** A relay reads a block before its link is free, within the memory limit of its server. A final sync that takes longer than `--stall-timeout` ends with status 4.

**Tests.** `core/blocked_output_stops_reports.py`, `core/blocked_download_hangs_python_reads.py`.
