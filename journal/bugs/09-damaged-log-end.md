# A single scheduler dropped the damaged end of its log

**Found by.** The model tester `scheduler`. K1 had the case of one record.

**Symptom.** With the last block zeroed, the scheduler started silently, and 7 of 30 versions were gone.

**Cause.** Any damage without an intact record after it counted as a torn write.

**Fix.** The log's header has the synced length in two slots. A single scheduler updates and syncs one before each
acknowledgement, and refuses damage below that length.

**Alternatives.** A separate file could be copied after the log, which would invalidate backups. One sync for both
writes could keep the header and tear the record. Refusing every short file would refuse the copy of a tool that fixes
the length before it reads, so a log that ends exactly at a record counts as an old one, with a warning.

**Cost.** A second fdatasync per commit with one scheduler, and none with several. Not timed.

**Tests.** `a_single_replica_never_drops_a_damaged_end_of_its_synced_log`,
`a_copy_whose_length_is_older_than_its_header_is_a_valid_backup`, `single_scheduler_accepts_zeroed_log_block.py`. Three
unit tests changed with the format: a torn record now comes with the earlier header, damage hits the last byte, and one
damaged slot must keep the whole log.
