# Bugs Z4 and Z5 (open): late reports of a blocked disk

**Found by.** The model tester `check-last`. If a disk stalls for 7 s, works for 1 s and then blocks, half of the bytes
are reported after 30 to 35 s. If a disk with 1,000 files blocks during a transfer, the last 0.3 to 0.6 MB are reported
after 31 to 44 s.

**Cause.** Not traced, and no fix was attempted.

**Test.** `stall_before_block_delays_report.py` and `blocked_disk_remainder_is_reported_late.py` in
`tests/faults/record`.
