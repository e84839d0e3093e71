# Wall clocks ordered issues and revocations

**Found by.** A model, by reading (K36), and the chaos checker (K49).

**Symptom.** A clock that was ahead let a credential survive its revocation, or refused a later one.

**Cause.** Both operations were dated by wall clocks, of up to three hosts.

**Fix.** `authority.times/NAME` has the latest time that either command has used, and each takes a later one. The leader
returns the time that it has committed.

**Cost.** Still open if the commands use different directories. Issuing needs no cluster, so they then share nothing but
clocks.

**Tests.** `issues_and_revocations_keep_their_order_after_a_clock_was_ahead`.
`scheduler/credential_from_fast_clock_survives_revocation.py` and
`scheduler/revocation_from_fast_clock_refuses_later_credential.py` show the open cases, and are expected to fail.
