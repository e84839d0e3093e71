# A drain exited with 0 after its cancellation, or after the death of its counted node

**Found by.** The model tester `operator`.

**Symptom.** The draining node was down for 9 s. Meanwhile the drain was cancelled, or the other holder died. The drain
said that the node could be stopped, and it had the only copy.

**Cause.** A regression of the fix of bug 16, which added a wait of up to 15 s after the last reading of the list of
nodes.

**Fix.** Every successful drain and replication ends with one step, `confirm_goal`, whose last action is to read that
list. See [P8](p8-drain-counts-failed-disk.md).

**Cost.** Two calls to the leader.

**Tests.** `operator/drain_succeeds_with_stale_node_list.py`.
