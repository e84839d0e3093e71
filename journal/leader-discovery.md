# Finding the leader, and leases

## Problem

After an election, 6,000 peers must reach the new leader within a few hundred milliseconds. If the old
leader is paused or cut off, their connections stay open and say nothing. A TLS handshake costs about
0.6 ms of CPU for both ends, so every extra connection per peer costs 4 core-seconds, and idle traffic
should stay at a few dozen bytes per peer and second.

## Options

Only the last was built. The costs of the others are computed.

| Option | Time to leave a paused leader | Cost |
|---|---|---|
| Heartbeats every 2 s and a timeout | 4 s or more, against an election of 1 s | None |
| Heartbeats every 250 ms | About one election | 8 times the idle traffic and wakeups, and false alarms on saturated links |
| A connection to every replica from the start | At the election | 2 to 4 extra handshakes per peer, during the start of a job |
| One delayed standby connection, on which a follower pushes each change | At the election, plus one handshake | One handshake after 0.5 to 2 s; none for a short command |

With three replicas, half of the standby connections already lead to the new leader.

`cargo xtask bench sessions` with 6,000 sessions, in milliseconds after the signal, on a 32-core
virtual machine at load 100. The first attachment marks the end of the election:

| Leader | First | Median | Last |
|---|---|---|---|
| Paused, three runs | 940, 950, 921 | 1223, 1189, 1091 | 1484, 1374, 1205 |
| Killed, three runs | 1095, 992, 915 | 1163, 1281, 998 | 1181, 1437, 1023 |

A pause costs little more than a crash. With 10 sessions the last follows the first within 1 ms, so
the spread is probably the CPU time of 3,000 handshakes. A second standby would remove it for three
replicas, at one more handshake for every worker of every job. It was not added, because assignments
continue during an election.

## Two timeouts for a silent holder

Removing a live holder from the plan discards its assignments, so the lease is generous: 6 s, which is
one heartbeat interval and four retransmissions. Listing a dead holder as silent too late delays the
report of its ranges, whereas listing a live one costs a probe, so a holder is listed after 3.5 s.

## Linear retransmission timeouts: no gain

The guess was that exponential backoff makes leases expire on lossy links, and that
`TCP_THIN_LINEAR_TIMEOUTS` would prevent it. With 2,000 sessions and 40% of all packets dropped for
7 s, the leases that expired in three runs were 8, 6 and 3 without the option, and 15, 8 and 7 with it.
It was removed. Why it had no effect was not investigated.

Two earlier versions of that experiment measured the wrong thing. With three replicas the loss also hit
Raft, and the elections moved all sessions. Counting reattachments at the clients missed those that
happened after the count; the leader's log has every expiry.

## Replaced replicas

A follower used to name only the leader's address. The chaos checker replaced both followers and then
killed the leader: a running Python client knew no live address, although a majority served. Every
replica now announces all addresses. A client used to pick the announced or the configured address at
random, which can cost a connect timeout of 15 s, and now tries both. Each scheduled read and each
stage had also started again from the configuration; they now share their parent's addresses.
