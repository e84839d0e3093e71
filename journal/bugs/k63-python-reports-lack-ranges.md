# K63: a Python report had no ranges until its exception

**Found by.** The chaos checker, as [late exceptions](k22-silent-python-calls.md), and a review of its exemptions.

**Cause.** Without a quorum, `cep get` prints the ranges and waits for a leader to confirm them. A Python download or stream waits
too, as its docs have said since e2b03d5, but it logged only a byte count. It logged nothing if a smaller loss replaced a larger
one. Its bytes were in no statistics, so the checker excused all silence while a holder was slow, and checked no resend.

**Fix.** A warning is logged for any newly reported byte, and its record has `ranges`. `get_statistics` includes downloads and streams.
The checker takes such a record for an `unavailable` event of `cep get`, with the same checks of its delay, its justification and its
holders. The exemption is gone: a call must receive bytes, and progress replaces no report. Downloads and streams get the checks of resends.

**Review.** The model tester `check-python` showed that progress could hide an unreported loss of fewer bytes than the call had received. Progress
of a Python call now does not count during an outage of over 30 s, unless a holder is slow.

**Rejected.** Raising `RetryError`, as a read into memory does, would end downloads that outlast a restart of all schedulers today.

**Cost.** Statistics are larger for a client that also downloads. Reads into memory have no check of their wire bytes, since they promise none.

**Test.** `test_download_logs_its_ranges_and_counts_its_bytes`, `smaller_report_with_other_bytes_is_not_covered`, and in the checker
`python_call_must_show_progress`, which replaces `in_memory_read_is_silent_only_while_a_holder_is_slow`, and
`progress_of_a_python_call_replaces_no_report`.

## Runs with the changed checker

| Seed | Faults | Violations |
|---|---|---|
| 301 | 707 | 5 of `cep get` within one minute, in both clusters, on a disk shared with builds. The 2 examined had received bytes that stayed unsynced or received none for 25 s |
| 302 | 3,010 | 2 false resends: two Python readers shared one interface. Each now has its own host |
| 303, 304 | 8,936 | None, with `--data-directory` on tmpfs |

All preceded the review's stricter rule. In the tester's seed 4411, a stream of `cep get` with a blocked consumer was cut from its holders and relays for 41 s
without a report. That may be K46, and the check stays strict. Seven runs of such a partition, with 1 to 6 holders and no relay, each reported within 22 s, so it has no test.
