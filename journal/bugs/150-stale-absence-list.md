# 150: a long-lived client called a dead holder's new file `missing`

**Found by:** A model tester (`record`).

**Symptom.** `RetryError` with the reason `missing` for an intact file of a dead holder, in place of `UnavailableError` with `unreachable`.

**Cause.** A holder's list names every segment that it lacks, also those of versions that do not exist yet. A new request applied the process's stored list at any age.

**Fix.** A watch applies a list to a position only if the list was requested after the reader began to need that position from that holder. If an older list names
such a position, it is requested again. The same rule covers a replica that repair adds during a request.

A limit on the list's age was the first idea. The script already defeats it: the child is sealed and the holder killed within 8 s of the list.

**Tests.** `reports/stale_absence_list_reports_dead_holder_as_missing.py`, `list_from_before_a_request_says_nothing_about_its_segments`.
