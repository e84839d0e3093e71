# Rules by dataset name

**Problem.** [The first design](access-rules.md) gave every server a signed table from version IDs to readers. Testers found six bugs with that one cause. An ID without an entry was public,
so a version that the table lacked (124, 131) or had dropped (128) was open. The table changed with every version, which filled links and queues (130) and made a replay quadratic (172). And a later rule
never returned from the servers to a restored log (126).

## Options

| | Why not, or why |
|---|---|
| Keep the IDs, and send differences | It fixes 130 and 172. The table still needs every ID whose bytes any server may have, which no bound gives |
| Keep the IDs, and deny an ID without an entry | The table then lists public versions too, so every cluster pays for it |
| A hash of the name in the version ID | Stored versions lack it |
| Look up the name at the server (built) | Each of the three kinds of source already has it. The table changes only with `cep dataset set` |

The first design had rejected the last option, because an agent has the name from a task that it does not trust. The agent need not know the true name, though. It stores each block under the
dataset that the fetching task has stated, and checks a task's right to the dataset that it states. A false name thus finds nothing in the cache, and the holder refuses the fetch.
Recording all stated names for an ID was considered first. A task could then have denied the cache to others, by stating a restricted name for a public version.

A node's cache learns the name only when the leader answers its lookup. So the server checks again just before it sends, and sends no byte of a version whose name it cannot find. While no dataset has a list of readers, it looks nothing up.

## Restores

A grant has one revision for each of its three options. With one for all, `--publishers` renewed the restored readers (125). Each dataset is signed by itself, so a peer can offer
exactly what a leader lacks, and a change is a small message. Signing each option would have tripled the signatures; a peer instead keeps the two or three grants that its merged values come from, until the leader has adopted them.

The state keeps the revisions of a dataset for good, also after `--readers all`. Otherwise a node that was down would bring the old list back as a "later" one.

**No fix is possible** if no process has seen the lost change, since no record of it exists. The same holds for the time until such a process reaches the leader: waiting for all nodes would
make one dead node block the cluster, and the restored log need not even name the node that knows.

Fields with equal revisions at first always took the incoming value, so that a scheduler's grant replaces the one that a node has converted from its old file. But the old format changed a list of publishers
without a revision, so a lagging follower could have brought a removed publisher back. An incoming grant now wins a tie only if none of its fields is earlier.

**A regression.** Restored schedulers serve in their backup's epoch until `cep recover`. A tester set a list in that interval, and the adoption then replaced it by an older list from a later epoch. Ordering by time first would
let one wrong clock beat every later command. Refusing such commands is impossible, as the schedulers need not know that they were restored. Instead, the time in a revision now never falls along one log, not even at a new epoch. So a field
with an earlier epoch and a later time is no ancestor of the offered one, and the leader keeps it.

**Lists from before the upgrade.** A node's old file has merged lists without signatures, so the schedulers cannot adopt one that a restore lost under that release. The node enforces it, and warns. The first conversion
also gave the unknown owner and publishers the list's revision, which locked the owner out once the list was set again.

## A restarted node

A stored list may be outdated, so the node serves such a dataset only after a leader's whole table. For a node the leader first passes a read barrier, and the node ignores the tables of a replaced epoch.
A follower's table does not count, as it may lag by any amount.

The refusal is `Unready`. Reading the holder monitor showed that a reader needs two more steps to treat it rightly. The absence list has the whole version, or the reader would only say `stalled`. And the node asks the reader to renew its lease, since
a lost lease confirms a report whatever the list says, and would have given status 3 for a node that answers.

A tester noted that a missing `grants` file passed for a cluster without rules. Writing the file in every cluster would make all nodes depend on it, so a node with rules keeps two copies instead.

**Cost.** A node that restarts during an outage of the schedulers serves no restricted dataset until the outage ends. It used to serve them at once. Public datasets are unaffected.

**What remains.** A dataset that got its first list while the node was down looks public to that node. Only refusing all datasets without a leader would close that, and it would break the promise that transfers
continue without schedulers for every cluster. A running server that is cut off is the same case: it cannot tell a partition from an outage, so a lease on its table would end every restricted transfer in an outage.

## Announcements

Revocations, grants and node addresses are state, not events, so they left the connection's queue. The writer sends the difference to what it last sent, before each queued message.
That also keeps the rule that a grant precedes every reply that follows it. A difference costs one pass over the table for each connection; the whole encoding cost the same before.

## Removals

An agent asked about its cached versions every 10 to 20 s, and a client never did, so it read the shared files of a removed version for good.

| | Why not, or why |
|---|---|
| Each client polls, as a mount does | 100,000 tasks would each ask every few seconds |
| The leader sends the removed names | A client that reconnects must ask about all its versions, so each election causes a burst of calls |
| 64 checksums of the removed digests (built) | They depend only on the catalog, so an election changes nothing. A removal makes about one in 64 of the other cached versions ask needlessly |

The leader computes them at most once a second. An agent does not know the digests of its blocks, so it asks about all its versions at a change, at most every 3 s.

## Left open

- **Stored names without an owner.** The earlier releases did not record who published a version, so no rule can give it to the right credential. Denying all publishers would break every `cep rm` after an upgrade.
  The credential of `cep init` keeps the right, and the others need an owner first.
- **A shared `node.toml`.** Hosts with one private key are one principal for TLS. A [secret in each data directory](bugs/acc4-shared-credential-replaces-node.md) now binds a node ID to its first host.
  Any node credential can still register a further node and claim copies, so that does not make a hostile node harmless.
- **Leases.** A reader's statement that a holder has sent bytes renews that holder's lease. It exists for a holder that reaches no scheduler, and a false one only turns status 3 into 4. A proof signed by the holder was not built.
- **The status page and pings** have no authentication. The page listens on loopback, and has no file name of a restricted dataset. A ping avoids TLS because handshakes fill slow links.
- **Revocations** are not signed, so those that a restore has lost stay on the nodes that know them, and must be repeated.
