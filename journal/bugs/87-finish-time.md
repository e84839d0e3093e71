# The status page predicted too early a finish

**Found by.** A model tester, in a browser.

**Symptom.** 25 s in place of 120 s, and a finish for a request without a live source.

**Cause.** It divided all missing bytes by the sum of the rates.

**Fix.** It shows the longest time of one request, and none if a request has no rate or has lost bytes.

**Tests.** `finish_time_is_that_of_the_slowest_request`.
