# A Rust client hung after its runtime was dropped

**Found by.** The model tester `clients`.

**Symptom.** A read on a second runtime gave neither bytes nor an error.

**Cause.** The search for the leader had ended with the first runtime.

**Fix.** Its end now fails all calls and sessions with an error that names the cause.

**Tests.** `client_whose_runtime_has_shut_down_fails_at_once`.
