# Access rules and the log of changes

The table of version IDs that this entry describes was later replaced; see [Rules by dataset name](rules-by-name.md).

**Problem.** Every credential read everything, and in a trial one group's publisher removed another group's version without a trace. A pull names only
a version ID, and holders, caches, stages, relays and agents all answer pulls, also while no scheduler runs. Unrestricted datasets must not pay for the rules.

## Options for the servers

| | What a server checks | Why not, or why |
|---|---|---|
| A. A grant for each request | A signature in the pull, or once per connection | One signature for each of 128,000 tasks. A server still needs a list of the restricted versions, or every read needs a grant. Without a clock, a grant can only be withdrawn by a second list |
| B. Lists by dataset name | The name of what it would serve | Each kind of source finds that name in its own way, and an agent has it from a task, which it does not trust |
| C. A flag in the version ID | The flag, and then a grant | An existing version cannot get it |
| D. One signed table (built) | The table's entry for the ID in the pull | One check in the range server covers all five kinds of source. A replica signs once for each change |

The options were compared on paper; only D was built.

## Why it fails closed

A table lists what is restricted, so a server that lacks an entry would serve. Four rules keep that from happening.

1. **A version enters the table when it is opened,** under each ID that a pull can have: its layer's and its chain's. Chains never span datasets.
2. **A leader sends its table before any catalog reply.** Every server learns roots or tasks from such a reply, so it knows a version's rule before its bytes. An agent forwards both in that order.
3. **A process serves only nodes until a leader has sent a table.** A follower's table, or one from a peer, may be old, and so is only merged with the known ones.
   A node trusts its file instead, which it syncs before it adopts or copies a restricted version. A cache needs a leader's records after a restart anyway.
4. **A removed version stays in the table,** since holders and caches drop its bytes later. The limit is 8,192.

A source answers a denied pull as `Unready`, which is never final, and sends its table. A reader with an earlier table thus learns why, and ends with status 1. One with a later
table sends that back, and its next pull succeeds. That is the only use of the signature, and it covers a holder that has restarted without schedulers since the reader was added. The worker's
state machine and the planner did not change.

The schedulers check each call by name, before and after it runs, and the log checks each change when it applies it. A denial waits for a read barrier, so a deposed leader refuses nobody.
The mount and the gateway already asked about a version every 2 s; they now also consult the table.

## Decisions where the requirement is silent

- Setting an unused name claims it. Otherwise a publisher could restrict a dataset only after its first bytes were readable.
- Stored versions of a name without an owner can be removed by any publisher, so that existing scripts keep working.
- Names, sizes and digests of versions stay visible, since the status and `cep ls --node` sum over all.
- A worker's error may have a file name, and the page's search would reveal it by its matches. The status therefore has no error of a restricted dataset, for anybody.
- A mount gives `EIO`, and a gateway 503, as for a revoked credential, so that no reader takes a denial for an absent chunk.
- Revisions are ordered by the cluster's epoch first, and peers merge tables. The [review](review-access.md) has the reasons.

## What went wrong

- A drain by a publisher that could not read one dataset failed after it had marked its node. It is now refused first.
- The mount looked its version up in the table under the ID that it had first seen, which a removal and a second seal replace. It then noticed the denial only at its next call, up to 8 s later.
- A test waited for a credential's name in the Raft log, which the entry for its issue now satisfied too early.

## Checks

Each of 18 single changes that disable one check fails a test: the scheduler's, the range server's for new and for queued pulls, three in the agent, the file tree's, the node's file, the signer's role, and so on.

The chaos checker ran the `access` episode three times on 2 clusters, for 2 to 2.5 minutes (seed 7 twice, and seed 8 with `--episode-agent`). In 68 attempts of removed readers, no byte arrived late, and a worker that
reached a scheduler ended within 1.3 s. The first run had one other violation: a paused worker of the random load ended with SIGHUP, just after the shell that had started the checker exited. That suggests an
orphaned process group; the second run kept its shell, and had none.

CPU seconds of the client, one node and three schedulers, without LTO, at a load above 300. Each is the median and the range of 5 alternating runs.

| | Before | Unrestricted | Restricted |
|---|---|---|---|
| 5 streams of 200 MiB | 2.79 (2.68 to 3.17) | 2.74 (2.61 to 2.99) | 2.71 (2.67 to 3.31) |
| 40 commands that read 4 KiB | 0.53 (0.53 to 0.54) | 0.52 (0.50 to 0.53) | 0.53 (0.51 to 0.55) |

Large tables, and the leader under 128,000 tasks, were not measured.

## What remains

- Each change sends the whole table to every peer. It has up to 10 bytes for each restricted version, so a cluster with thousands of those and 100,000 workers without agents needs differences.
- The leader does not close the session of a removed reader. The worker ends by itself, and its sources refuse it in any case.
- There are no groups, and no log of reads.
