# A client that was cut off from the leader only could make no call

**Found by.** The model tester `record`.

**Symptom.** Status 4 after 20 s, although the worker reached both followers.

**Cause.** Followers only named the leader.

**Fix.** After 2 s without a TCP connection to the leader, a client asks the followers that name it for a tunnel. A
slow TLS handshake does not count, so an overloaded leader gets no second connection. A tunnel closes after 4 s of
silence, because its follower may be paused. `cep status` now also names a leader that only other replicas reach.

**Alternatives.** Forwarding calls would need a second implementation of sessions, and the leader would have to take a
follower's word for the caller's identity.

**Cost.** The leader's TLS port is reachable through each follower's.

**Tests.** `follower_opens_a_tunnel_only_to_the_leader`, `worker_cut_off_from_leader_only.py`.

**Failed attempt.** The first tunnels lasted beyond the partition, and took 10 s to be replaced, so a paused follower
failed a seal (`tunnel_outlasts_partition.py` and `tunnel_load.py`, by the model tester `check-raft`). A client now
tests the direct path every 2 s, reopens a tunnel at once, and also tries one after a failed handshake.

`j8-dropped-replies.md` covers a path that passes the handshake.
