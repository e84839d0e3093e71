# Readers choose among a node's addresses

**Problem.** A node had one address, and guessed which one readers reach. Five fixes ([T5](bugs/t5-node-keeps-former-address.md),
[M3](bugs/m3-fallback-address.md), [I6](bugs/i6-stale-name.md)) each added a rule. `stale_name_returns.py` and
`name_returns_to_address_hidden_from_leader.py` give the node and the leader the same observations, and need opposite answers.

| Option | Result |
|---|---|
| A list in the node record, assignments, record pages and referrals | Not built. It changes the Raft log, snapshots and `OUTPUT.cep/`, and 30 files use one `SocketAddr` as the key of a source |
| The node switches when readers report failures | Not built. Readers on both sides of a NAT would make it alternate |
| The node keeps an address at which it has served a reader | Not built. It would fit the two scripts, and fail if the first reader comes later |
| A reader asks for further addresses after a failure | Not built. A dead node would cause a call from each of its readers |
| The leader pushes a table of the nodes that have several addresses | Chosen |

**Design.** The advertised address stays the key of a source. `NodeLocator` replaces it only where a socket is opened, by the first
candidate whose ping reply names the node. In a healthy cluster the table is empty, nothing is sent, and a connection pays one lookup
in an empty map. The node always advertises what its name resolves to, which removed the rules about the initial address and about who may
leave which address. One rule is new: if another server answers at the name's address, the node advertises its next candidate, because readers
would merge two sources with one address.

A name that is stale from the start and stays so had never worked. The host's own address now serves as the last candidate.

**Cost.** A node whose name has an address that no interface has gets one ping from the leader every 2 s. The table is not replicated:
a new leader has it within 6 s, running readers keep theirs, and a rerun without a leader has only the stored address.

**Tests.** The scripts above, `nodes/stale_name_leads_to_another_node.py`, and those of `locator.rs`.
