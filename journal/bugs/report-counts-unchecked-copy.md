# The report of a check could count a copy that it had not read

**Found by.** Suspected by a model developer: an older file would count if the newer one was retired between the check and
its report. That is refuted, because the report already left the skipped copies out.

**Cause.** The same test showed another case, which was not run on real processes. A copy that returned from `orphaned/` during
the check was not among the skipped ones.

**Fix.** A copy that was added after the check counts only if the node has verified it.

**Test.** `report_counts_no_copy_that_its_check_has_not_read` in `cep-store`.
