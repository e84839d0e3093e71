# One stuck connection deposed the leader

**Found by.** Reading openraft's source: its heartbeat worker awaits each call, and asks the network to time out after `RPCOption::soft_ttl`. cep used 3 s,
and followers campaign after 1.2 s. `stuck_connection_deposes_leader.py` confirms it with commit d4e35c2.

**Options.** `soft_ttl` is 56 ms, three quarters of the heartbeat interval. As a timeout, it would discard each response on a longer round trip, so the leader
would lose its lease, and it would close a TLS connection each time. I did not build that.

**Fix.** `soft_ttl` is the least delay before a second attempt on a new connection. The first attempt continues. The delay is three times the previous
heartbeat's duration, up to 400 ms, so that a long path opens no connection per heartbeat.

**Cost.** One handshake for each heartbeat that is slow. Entries and votes keep their timeouts, which cover an fsync.

**Pre-votes.** openraft's `pre_vote.md` says that an unreachable peer counts as a grant, and its source does not. `unreachable_peer_grants_no_pre_vote` detects a change.
