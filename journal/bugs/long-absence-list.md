# A long list of absences filled a slow link

**Found by:** Model reviewers; it was a known issue, with `ABSENT_RUN_COUNT=12000`.

**Symptom.** 64 workers waited for a holder behind 30 kB/s that lacked 12,000 ranges. In 5 of 13 runs some reported healthy data, or reported a lost file late.

**Cause.** Each request got the whole list of the version, about 24 kB, and was repeated every 2 s while the list mattered. The holder also sent it to each replica after each query, and the replicas to each worker.

**Fix.** A request has an `AbsenceFilter`: the segments that its sender needs, and the digest of the list that it has. The answer has only those segments, and no entry if nothing has changed.
A replica asks the holder for the union of its workers' segments.

Pages of a fixed size were the proposed remedy. They would let a ping pass between two pages, but the link would still have to carry 64 lists, which takes 50 s.

**Left.** A worker that needs all those segments still gets the whole list once, and again after each change among them.

**Tests.** `reports/long_absence_list_causes_false_reports.py`, `receiver_gets_only_its_segments_of_a_list_and_only_once`, and those of `absence_filter.rs`.
