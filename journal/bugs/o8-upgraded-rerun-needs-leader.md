# O8 (open): the first rerun after an upgrade needs a leader

**Found by.** The model tester `check-outputs`.

**How it shows.** Without a leader, the first rerun of a complete output of e2b03d5 exits with 4, where e2b03d5 exited
with 0. That breaks the promise that a rerun verifies an intact output. Nothing changes, and `cep verify` works.

**Cause.** The state of e2b03d5 has a hash of the query, a version ID and a credential name, and nothing that names its
cluster. Two clusters can so leave states for one command that differ only in the roots, which only a leader can judge.
Any rule that accepts one accepts the other, which is bug 23, a wrong answer.

**Alternative, not built.** The saved holders could vouch for the cluster, since they authenticate with its authority.
That helps only if they run at their former ports while no leader does, and an upgrade restarts them.

**Test.** `worker/upgrade_rerun_needs_leader.py`, expected to fail.
