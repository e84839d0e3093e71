# Bug AI7: tunnels ignored announced addresses

**Found by.** The model tester `check-raft`.

**Symptom.** After both followers had moved, a node that was cut off from the leader counted as dead.

**Cause.** Tunnels used only the configured addresses.

**Fix.** They try the same addresses as direct connections.

**Test.** `tunnel_ignores_announced_address.py`.
