# A leader at its connection limit refused nodes, and the status named no leader

**Found by.** A model tester, as a lead: `"leader": null`, and a node that took 57 s to attach.

**Cause.** The status believed only the leader's own answer. A restarted node competed for connections with workers, which may
hold theirs because they wait for that node. The 57 s were not traced, but a silent connection keeps its slot for 60 s.

**Fix.** The status names the leader that a follower follows, if that leader accepts the connection and closes it. A killed or paused
leader does not, so it is not named. Up to 32 connections beyond the limit may finish a handshake. Those of nodes stay, and get the next free slots.
No attempt failed.

**Cost.** A refused client can cost a handshake. Beyond 16 nodes, each waits for a slot to become free.

**Test.** `node_waits_at_connection_limit.py`.
