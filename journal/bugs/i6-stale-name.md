# A name that was stale at the start of a node counted as translated

**Found by.** The model tester `check-final`.

**Symptom.** Readers exited with 3 until the node restarted, although `--advertise` resolved correctly by then.

**Cause.** On its own host, a name that first resolves to a foreign address and then to a local one looks exactly like the trigger of
[Y1](m3-fallback-address.md).

**Fix.** The flag for translation is gone. A node resolves its name every 2 s. If the name no longer has the advertised address, and that is not the host's own,
the leader pings it. The node follows the name unless the reply has its ID. It leaves a local address for a foreign one only if
that passes the ping, which covers a node that starts during the outage of Y1.

**Alternatives.** A node's ping of itself fails behind a NAT without hairpinning. An inbound connection proves nothing, since
workers remember earlier addresses.

**Cost.** One lookup every 2 s for each node with a name. A leader that cannot reach a translated address gives no evidence. Such a node follows its name, so readers
fail for as long as that name resolves to an address that they cannot reach.

**Tests.** `nodes/stale_name_counts_as_translated.py`, `nodes/name_is_translated_after_the_start.py`, and the scripts of T5 and M3.

The model tester `check-outputs` showed that a node returned to the address of its start without a ping (AG2). It now keeps a translated
address that the leader reaches (`nodes/second_dns_outage_restores_private_address.py`).

**Later.** These rules left `nodes/stale_name_returns.py` failing. [A list of addresses](../node-addresses.md) has replaced them.

**Failed attempt.** A node left a local address only for one that passed the ping. `stale_name_returns.py` passed, but behind a NAT without hairpinning
the node kept its private address although its name was right, and the download ended as unavailable. That is worse, so the change was undone.
`nodes/name_returns_to_address_hidden_from_leader.py` guards that case. The two scripts differ only in the route of the reader, which neither
the node nor the leader knows. A fix needs several addresses for each node, in the log and on the wire.
