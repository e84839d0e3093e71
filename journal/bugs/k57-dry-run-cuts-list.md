# K57: `--dry-run` omitted unavailable ranges beyond 100,000

**Found by.** Known from the documents.

**How it showed.** The list ended without a sign that it was cut. So did a stream's.

**Cause.** The full list goes to the state directory, which these commands lack.

**Fix.** Their last line has the strided patterns as `unavailable_patterns`.

**Test.** `standard_streams::dry_run_has_the_patterns_of_a_list_that_is_cut`.
