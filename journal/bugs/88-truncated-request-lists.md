# The lists of requests ended without a word

**Found by.** A model tester, in a browser.

**Symptom.** With 123 failed requests, older unavailable ones were not shown.

**Cause.** All ended states shared 100 rows.

**Fix.** Each state has 100 rows, and a notice appears at that limit.

**Tests.** `failed_requests_do_not_displace_an_older_unavailable_one`.
