# Local errors kept a holder unreported

**Found by:** A model tester (`operator`).

**Symptom.** A worker without IPv6 never reported a holder with an IPv6 address.

**Cause.** An error for a lacking local resource was ignored without limit.

**Fix.** It is a failed pull like any other, but confirms no loss.

**Cost.** Such a request ends with status 4 at its stall timeout.

**Tests.** `local_errors_that_last_are_reported_but_end_no_request`, `operator/ipv6_holder_is_never_reported.py`.
