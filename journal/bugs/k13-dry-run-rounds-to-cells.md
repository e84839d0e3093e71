# `get --dry-run` reported intact bytes, and called corrupt ones missing

**Found by.** A documented limit, listed as a known bug by a model.

**Symptom.** In a version above 8 GiB, a range beside a damaged group exited with 3.

**Cause.** The command asked only the leader, which knows cells and no reasons.

**Fix.** It asks the live holders of the lost cells what they do not serve, and reports the intersection.

**Cost.** One connection to each such holder, and up to 5 s if one does not answer. The cells then stand. `cep status`
still counts cells.

**Tests.** `dry_run_reports_only_the_groups_that_no_holder_serves_and_calls_them_corrupt`.
