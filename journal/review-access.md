# Review of the access rules

The feature is in [Access rules and the log of changes](access-rules.md). The review read its code, and used a local cluster with the credentials of a reader,
of a credential that is no reader, and of another publisher.

## What broke

**A restore lifted restrictions on the nodes.** A table replaced the previous one, so the first change of any dataset after a restore made public each version that the restored
state lacked, and each dataset whose rule it lacked. Peers now merge tables. Each dataset keeps the rule with the higher revision, a version stays restricted while its dataset is,
and `--readers all` is an explicit entry. Test: `holder_keeps_the_restrictions_that_a_restore_has_lost`.

**The leader's clock ordered the tables.** If it had been ahead before a restore, nodes ignored all later tables, and so served new restricted versions to everybody. A revision now starts
with the number of the epoch, which `cep recover` raises above all that a peer accepts. The merge also adds the versions of a table with a lower revision. The clock only orders the changes
after a restore without `cep recover`. Test: `peer_keeps_the_grants_that_a_restore_has_lost_until_the_readers_are_set`.

**Replicas that restarted without a leader announced the table of their snapshots.** A node that had missed a restriction kept serving although it reached a scheduler.
Test: `holder_learns_a_missed_restriction_from_a_restarted_replica_without_a_leader`.

| Option | Why not, or why |
|---|---|
| Enforce uncommitted entries, as for revocations | A change can add a reader, and nodes would keep a rule that no state has |
| A snapshot after each change | It can have gigabytes |
| A second entry that confirms the commit (built) | It replaces the further round that the leader already made. A starting replica applies its log up to the confirmed change to a copy of the state |

That copy costs a second replay of the log at a start, until a snapshot includes the change. It was not measured. A cluster without rules has no such entry.

## What held

- `get` with a stream, a glob and an absent path, and `ls NAME@VERSION --node`, give the same denial, so none shows whether a file exists.
- A gateway answers 503 for cached files, cached absences and listings 1 s after the removal of its reader, and serves again 1 s after its return.
- `publish`, `rm`, `drain` and `dataset set` refuse another publisher. The log, the status, the page and the metrics had no file name.
- By reading: a refusal is `Unready`, which no watch counts as an absence. A stage on a worker fetches its records with that worker's credential. Without rules, the revision is 0, and a node writes no file.

The mount, Python and the agent were only read, and checked by the feature's own tests. The remaining cases are in the [known issues](../docs/known-issues.md).
