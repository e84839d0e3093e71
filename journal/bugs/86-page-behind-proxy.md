# A proxy's error page counted as an update

**Found by.** A model tester, in a browser.

**Symptom.** The page of a dead leader kept saying "leader", with an advancing time.

**Cause.** The script did not check the response.

**Fix.** Only a successful response that is a status page counts.

**Tests.** `error_page_of_a_proxy_does_not_count_as_an_update`.
