# The status page linked to the loopback of other hosts

**Found by.** A model tester, in a browser.

**Symptom.** The links to the other replicas named 127.0.0.1.

**Cause.** The URL was the listening address.

**Fix.** A page on loopback has a link only if its replica is on loopback too.

**Tests.** `status_page_on_the_loopback_of_another_host_has_no_url`.
