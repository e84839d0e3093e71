# Bug 39: an intact file stayed corrupt after read errors

**Found by.** The model tester `publishing`, with `tests/faults/publishing/file_stays_corrupt_after_read_errors_end.py`.

**Cause.** Damaged groups were read again at doubling intervals, without a maximum.

**Fix.** A check remembers which groups and hashes were unreadable. Every fourth step, the monitor repeats one of those
reads, and checks the damaged groups as soon as it succeeds.

**Alternatives.** A maximum for the interval would read all of an overwritten file every few seconds, for ever.

**Cost.** One failing read about every 2 s for each affected segment.

**Test.** `file_is_served_soon_after_a_long_period_of_read_errors` in `cep-store`.
