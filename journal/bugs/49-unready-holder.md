# `Unready` kept a range unreported without limit

**Found by:** Model testers (`publishing`, `replication`, `review`).

**Symptom.** A node that could not bind its parts gave no byte and no report. This file is about the worker.

**Cause.** `Unready` from a holder was no negative reply.

**Fix.** Every absence from a holder is a negative reply. `Unready` is reported as `unreachable` after 12 s, but confirms nothing: the node may only be slow, or lack a leader.

**Cost.** A node that binds for over 12 s causes a temporary report.

**Tests.** `holder_that_stays_unready_is_reported_but_ends_no_request`.
