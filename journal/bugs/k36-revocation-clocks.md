# Wall clocks ordered issues and revocations

**Found by.** A model, by reading (K36), and the chaos checker (K49).

**Symptom.** A clock that was ahead let a credential survive its revocation, or refused a later one.

**Cause.** Both operations were dated by wall clocks, of up to three hosts.

**Fix.** `authority.times/NAME` has the latest time that either command has used, and each takes a later one. The leader
returns the time that it has committed.

**The remainder.** Commands in different directories, or in a read-only one, still fell back to wall clocks. Issuing needs no
cluster, so they share nothing else: a credential that is dated 12:02 and first used at 12:03 may have been issued before or
after a revocation of 12:00. The fallback is gone. `revoke` exits with 2 without the key, and with 1 if it
cannot update the record. `revoke --permanent` covers all times, so it needs no record, and a lost or offline key does not
prevent a revocation. The record is now updated under a lock and never lowered, which a slow `revoke` could do.

**Alternatives.** Considered, not built. If `issue` used the last revocation's time plus one, `revoke` would be complete
from anywhere, but an offline issuer would silently write revoked credentials. A best-effort revocation that then fails
leaves the operator without an exact way to finish.

**Failed attempt.** At first `issue` failed in a read-only directory too, which the model tester `check-outputs` reported as a
regression (Q5, `read_only_key_directory_blocks_issue.py`). It now dates the credential 1 ms after the record, which every later revocation
covers. That record may lack a revocation, so the command fails unless a scheduler accepts the result. At first it passed if none
answered, and replaced a valid credential by a revoked one (G2, by the model tester `check-repairs`, `read_only_issue_writes_revoked_credential.py`).

**Cost.** Scripts that revoke on a scheduler's machine, or in a read-only directory, or issue there offline, must change. Wall clocks still decided
for a credential without a record: one of e2b03d5, one from a second copy of the key, or after damage to the record.

**Tests.** `issues_and_revocations_keep_their_order_after_a_clock_was_ahead`, `revocation_without_the_authority_key_must_be_permanent`,
`late_reply_to_a_revocation_does_not_erase_the_time_of_a_later_issue`. `scheduler/credential_from_fast_clock_survives_revocation.py` and
`scheduler/revocation_from_fast_clock_refuses_later_credential.py` asserted status 0 of the command that is now refused. They now require that
refusal, and check its remedies under the fast clock. My first replacement only retried after status 2, and `check-outputs` judged it weaker.

## Credentials without a record

**Rule.** A credential survives a revocation only if its issuer knew of that revocation.

**Fix.** The leader dates a revocation 2^62 ms after its clock, and after each earlier one. That covers every credential that a wall clock has
dated. `issue` dates a credential 1 ms after the last revocation that the record or any replica knows, so the next revocation covers it, whichever
copy of the key has signed it. The record no longer counts issues. No format changes. No attempt failed.

**What cannot be fixed.** An issuer with neither the record nor a scheduler computes the same credential before and after a revocation, so one of the
two cases must go wrong. It used to be accepted. Now it is refused at its first use, with the error that asks for a new one. `issue` itself fails if it can see
that the record may be incomplete: if that is read-only, damaged, or older than the credential that it would replace. Otherwise this takes a second copy
of the key or a lost record, which the docs rule out, or a `revoke` that failed and was not repeated. The leaders' clocks still order two revocations if
the cluster has lost the first and the second comes from another copy of the key.

**Cost.** `issue` waits up to 5 s for replicas that do not answer, plus name resolution. Older releases cannot issue a name that this one has revoked.

**Tests.** `copies_of_the_authority_key_need_no_common_clock_or_record`, `issue_without_schedulers_follows_the_record_unless_that_is_incomplete`,
`unrecorded_credential_survives_revocation.py`. `offline_issue_without_record_is_revoked.py` shows the case that cannot be fixed, and is expected to fail.

**Review.** The model tester `check-seals` saw that a failed `revoke` reset a damaged record to 0, which an offline `issue` then trusted
(`failed_revocation_does_not_hide_a_damaged_record`). It also judged two changed tests weaker. The unit test of a late reply now checks the times of real credentials.
The control of `read_only_issue_writes_revoked_credential.py` now keeps the record, and requires a new credential.
