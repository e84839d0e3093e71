# A failed write of `health` made a restart forget damage

**Found by.** A suspicion from a model's reading of the code.

**Cause.** The write was tried once, and up to a step after `scrub` had returned. A damaged `health` counted as no
damage.

**Fix.** A check saves its result before it replies, and the monitor repeats a failed write. A failure truncates the
file, which needs no space. A node that finds it empty, damaged or unreadable hashes all segments of that version again.

**Cost.** Such a start reads published bytes. A read-only data directory can still record nothing.

**Test.** `failed_write_of_the_health_is_repeated_and_noticed_by_a_restart` and
`lost_health_record_makes_the_monitor_hash_every_segment` in `cep-store`.
