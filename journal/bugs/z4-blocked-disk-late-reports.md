# Bugs Z4 and Z5: late reports of a blocked disk

**Found by.** The model tester `check-last`. If a disk stalls for 7 s, works for 1 s and then blocks, half of the bytes
are reported after 30 to 35 s. If a disk with 1,000 files blocks during a transfer, the last 0.3 to 0.6 MB are reported
after 31 to 44 s.

**Cause.** Z4: for 20 s after a recovery, each blocked file needed its own 12 s, after the 17 s that finding it had
taken. Z5: the samples of four files came from the page cache. The worker then sent no pull from 19 to 28 s, since it
waited for assignments, and those files started their 12 s at 30 s.

**Fix.** A holder has a *blocked disk* once 4 of its segments have blocked, one of them is final, and none has recovered
for 12 s. From then on a blocked segment is reported with its first reply, so that no wait follows its discovery. It
confirms the report only after its repetition. The worker also pulls the rest of such a holder without assignments,
unless another holder has it. A sample takes the middle leaf, because headers are often cached. A recovery stops the
sharing of deadlines for 12 s, not 20. The last report came after 23.4 and 25.0 s (Z4), 22.3 s twice (Z5), and 21.1 s
with 3,000 files.

**Cost.** With 4 files blocked for good, another file of that holder and request is reported temporarily if one read
takes 5 s. Its other files may be pulled directly where a relay would have served them.

**Test.** `stall_before_block_delays_report.py` and `blocked_disk_remainder_is_reported_late.py` in
`tests/faults/record`.
