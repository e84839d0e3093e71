# K22 and K25: Python calls were silent for over 30 s in chaos runs

**Found by.** The chaos checker, about once in 7,000 to 27,000 faults.

**Dropped warnings.** A thread dropped its warning if another held the queue of the logger, and a report is logged only
once. 58 of 60 concurrent reports arrived. This fits K22, a stall without a report, but its record no longer exists. A
writer now waits for the lock, at most 0.5 s because of `fork`. The test is `test_concurrent_warnings_are_all_logged`.

**Sums of timeouts.** Only [small reads](57b-small-read-waits-for-block.md) had one, of 29.1 s. A blocked file on a
connection that other reads keep active was raised after 18.7 s. 800 downloads during pauses of successive leaders took at
most 9.2 s.

**Invisible progress.** The checker sees no progress of a Python call. In a build that printed the state of each
transfer, 8,911 faults gave 7 calls that were silent for 29 to 49 s. They belonged to episodes with a slow source, and
no trace showed 25 s without a byte. In a later run, a download that was silent for 35.1 s had received bytes at 13 s. The checker
accepted all of these.

**Not explained.** On 7ae4301 (seed 270109, 6,829 faults, a load average of 130), a download of 265 kB was silent for 43.5 s and then
completed, although each range had a running holder. That run had no trace.

**Late exceptions.** Seed 270110, at a load average of up to 500, flagged five Python calls whose exception came after 39 to 46 s.
Three were examined. Each had logged its report within 18 s, and raised once the schedulers, which were all dead, could
confirm it. The checker dates a Python report by its exception, because the log has no ranges, so it flags these calls.
A change that accepted a logged report was undone: the model tester `check-final` showed that a log for one holder excused
another's ranges, and a brief loss of the quorum 30 more seconds. A strict version must compare byte counts and sum the time with a quorum.
One read into memory logged its report after 21.5 s and raised after
31.3 s. The cause was not found.
