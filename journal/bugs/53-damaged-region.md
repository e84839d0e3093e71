# A region of silent damage was reported after minutes

**Found by:** A model tester (`record`).

**Symptom.** 16 MiB were first reported after 60 s, and 100 MB ended after 471 s.

**Cause.** Each failed proof cost a connection and the planner's backoff, and retired one small pull.

**Fix.** For 30 s after a block has failed its proof on the holder too, the holder verifies each block of that version before sending it, and checks the surrounding 8 MiB if it fails. 16 MiB end after 13.6 s and 100 MB after 14.0 s.

The first draft ran the ordinary check before each read. That reads all stored hashes of the segment, 4 MB for 1 GiB, so it was replaced by a proof before it was run. That proof first preceded the read and bypassed the device's queue, and a model tester (`check-detector`) showed false status 3 for intact files on a slow disk. It now follows the read, one block at a time.

**Cost.** Each block of that version is read twice and hashed during those 30 s.

**Tests.** `record/damaged_region_is_reported_late.py`, `holder_finds_a_changed_byte_itself_and_lists_exactly_its_group`.
