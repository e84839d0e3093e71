# Review of the cluster epoch

A model that wrote none of the [epoch](cluster-epoch.md) reviewed it and the hedged heartbeats.

## Bug: a replaced machine joined the new epoch

A site with replicas B and C is cut off. The operator rebuilds B on a new machine, and runs `cep recover --without C`. When the site returns, both of
its processes exit, and a supervisor restarts them. C joins the epoch, as documented. Its configuration still has B's former address, so it connects to
that machine, and an inbound connection was all that a join needed. At the next partition each site had a leader in the new epoch. A node accepted the
wrong one, and an acknowledged seal was lost (`excluded_replica_admits_former_machine.py`).

The model missed it because its rebuild replaces all replicas but one, so no excluded replica keeps an outdated configuration.

| Option | Result |
|---|---|
| Only a member's connection admits | Closes that sequence, also with an outdated `/etc/hosts`. A later `cep recover` makes C a member, and opens it again |
| The epoch has the members' addresses | Closes both, unless B has a host name. Later moves are resolved through the sender's metadata, which the first attempt (seed 335) lacked |
| Both, except for a disk without a term | Chosen |
| `cep recover` refuses members whose configurations differ | Not built. Two spellings of one address would block the command in an emergency |

The cost: if all members return from backups that precede the epoch, they wait for step 3 of the rebuild. Seed 1288 showed that. The model's check of progress
now runs `cep recover` when a majority of the disks is in an earlier epoch, and still requires a minority to join by itself. A second model has read that change and accepted it: the command is step 3 of the documented rebuild. Seeds 1,200 to 11,199 have no violation.

With an outdated configuration at another replica, a replaced machine still joins if it is emptied, if the latest epoch excludes its name, or if a member
resolves its host name to it. Each needs an operator who has neither stopped that machine nor corrected that configuration.

## Changed tests

| Change | Verdict |
|---|---|
| `former_machines_that_run_after_a_rebuild_lose_no_entry` ignores leaders that peers refuse | Accepted. That majority must serve, and the test fails without `JoinOnlyInbound` |
| `excluded_machine_that_runs_after_its_replacement_loses_no_entry` has two members | Accepted. An epoch needs a majority, and the test now also checks progress |
| `excluded_leader_that_runs_after_the_override_loses_no_entry` | It had become vacuous: in the trace of its seed, the excluded leader never meets the epoch. It is now scripted |
| `LowBound` exempts an intact member | Accepted. It has forgotten nothing, so Raft's own comparison of logs applies, and `LostEntry` is still checked |
| `ReplacedVoter` exempts an abandoned machine | Too wide. It now applies only while peers refuse that machine's epoch |
| `restore_all` starts an epoch; the tests of `exclude_peers` are replaced | Accepted: the documented procedure, and a deleted API |

The rule above changes the steps of seed 29144, which no longer fails. Its cause in `MoveReplay` remains: `identity` does not say whether a move was applied or
came with a return, so a fix needs another stored field. The README still lists it.

## Tried without a finding

| Check | Result |
|---|---|
| Random sequences on 3 and 5 processes under load: recoveries that are repeated, simultaneous, killed or exclude the leader; old, empty and corrupt disks; moves; restarts | 278 operations, 1,289 seals and 256 downloads; none lost. Two simultaneous commands can choose one number; one of them fails, and its repetition repairs that |
| 49 scheduler scripts, with a `cep recover` before each | As without it |
| Upgrade from d4e35c2, killed at early renames and syncs, then a recovery | All 12 versions remain |
| `cep rm --delete-pinned-copies` at schedulers restored from before the epoch | The node keeps its copy until `cep recover` adopts that catalog |
| `cluster-epoch` damaged, empty or a directory | A warning, and the file is rewritten when possible. Until then a restart has no fence, which is now documented |
| Terms near 1.8e18 | JSON, metrics and the page show the relative term; only the log has the absolute one. A stage ID keeps the low 32 bits, which suffices |
| Hedged heartbeats, by reading | A repeated or late heartbeat is harmless to Raft. Reads share the heartbeat worker, so they open no connections |

In runs during which the machine's disk stalled for 30 s and more, two sequences and the setup of two scripts timed out. The sequences passed on tmpfs, and the scripts after the stall.
