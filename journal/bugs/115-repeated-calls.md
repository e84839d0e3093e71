# 115, 122, 138: a repeated call took effect twice

**Found by** two testers (models), who lost the reply to a committed command and then killed the leader.

**How it showed.** A repeated `dataset set` lowered a target again, so repair deleted a copy (115), or readmitted a removed reader (122). A repeated change of
owner said "permission denied", a repeated revocation covered the replacement, and a repeated `rm` logged a removal that had not happened (138).

**Cause.** Clients repeat every call, and each command had to be idempotent by a means of its own. Five had none.

**Fix.** [One mechanism for all calls](../repeated-calls.md).

**Tests.** `cluster/repeated_calls.rs`; `repeated_dataset_set_*.py`, `repeated_change_of_owner_is_denied.py`, `repeated_revocation_covers_later_credential.py`
and `repeated_removal_is_logged_without_effect.py`.
