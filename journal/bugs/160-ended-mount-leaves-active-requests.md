# Bug 160, in part: an ended mount leaves delivered requests active

**Found by.** A tester, which is a model. `cep status` listed them for 10 minutes after a mount or gateway had exited with 0.

**Cause.** A delivered request relays for 2 s before it sends its outcome, and the exit aborted it.

**Fix.** Both commands wait up to 4 s for their transfers before they exit.

**Test.** `tests/faults/status/ended_mount_leaves_delivered_requests_active.py`.
