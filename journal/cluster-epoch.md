# The cluster epoch

## Problem

A scheduler that ran on after `cep recover` or a rebuild could erase entries that were committed later. The seeded model found
[three forms](bugs/former-machine-runs-after-rebuild.md), and three local rules against them had failed. They share two causes. The override lived
only in the memory of some processes, and knew only names. And a restore reuses terms, so an abandoned log could look more recent than the new one.

The second form also occurs with processes: in `excluded_leader_outlives_its_replacement.py`, commit d4e35c2 acknowledges a removal and loses it.

## Design

- `cep recover` starts an epoch: a number, a nonce, and the incarnations of its members. Replicas store that record and pass it on in each
  handshake, so a command that reaches one member reaches all, and needs no second phase.
- Epoch `n` owns the terms from `n * 10^9`. Members raise their votes to it.
- Replicas of different epochs exchange nothing but their records.
- A process that is no member exits if it has a bound. Otherwise it joins when a replica of the epoch connects to it.
- Nodes, downloads and clients adopt the epoch of an announced leader, and refuse schedulers of others.

## Options

| Option | Result |
|---|---|
| An epoch in the handshake alone, with unchanged terms | Unsafe without histories. An excluded replica joins before the first commit, and then wins with its abandoned log (`--rule KeepTerms`, found after 56 million states) |
| Higher terms alone | Not built. A former majority hears one such term, campaigns above it, and nodes could not tell it from the new cluster |
| Each process that is no member moves its log aside | Not built. After an interrupted command it would discard the most recent log of an intact cluster, unless the command had two phases |
| A plain counter | Restored disks have forgotten later epochs, so they choose a number that nodes refuse. The number is now at least the Unix time. Half of the model's seeds have no clock, so safety does not depend on it |
| Equal numbers ordered by the nonce | Not built. Nodes would move to an arbitrary one of two serving clusters. They refuse the second one, and the operator chooses |
| The epoch in `identity` | That file may be lost or copied at another time than the log. In the log, the record precedes each vote of its terms, and format 5 needs no conversion |
| A scheduler stops serving when a node reports a later epoch | Not built. It would fence clients that have never seen the epoch, but any node credential could stop the cluster, and a revocation needs a leader. The report only appears in the status |
| Members wait only for each other also after a restart | Unsafe by reasoning: the excluded replica may have rejoined, and hold an entry that the restarted disk has lost |

## Wrong guesses

- **Any starting replica may adopt an epoch that it hears of.** Former machines then exit, restart, adopt it, and elect a leader that nodes accept, once the
  survivor has lost its disk. My first repair stored each member's address, and refused another machine with data under that name. The model refuted
  it in seed 335: the successor of a later move could not start from an old backup. Joining only on an inbound connection needs no address (`JoinOnlyInbound`).
  That was [not sufficient](review-epoch.md).
- **The rule on contested replies is now redundant.** With correct clocks, several thousand seeds had no violation without it. With a wrong clock, seed 1089
  loses an entry. The refusal of a diverged leader also stays, for rebuilds that start no epoch.
- **Only sessions need the fence.** A node's heartbeat connection stayed with the former machine, so the new one got no heartbeat.
- Seeds 745, 3481 and 5692 were errors of the checks: a bound of a refused machine, that of an intact member, and a rebuild that needs a second attempt.

## Deleted

The refusal of excluded leaders, with its list of returned peers (Z1, P1), and the accumulation of overrides (62). The rules on returns to former
addresses stay, because a rebuild without `cep recover` is documented to work. `moves.rs` is unchanged.

## Evidence

| Check | Result |
|---|---|
| Exhaustive, 3 replicas, one epoch, no histories: 1 election, 1 entry, 1 restart | No violation in 9.0 million states |
| The same with 2 elections, 2 entries, no further restart | No violation in 54.5 million states |
| 2 entries and a restart, or 3 elections | Stopped after 200 s of a debug build, without a result. Five replicas were not tried |
| Seeded model, 3 and 5 replicas, seeds 5,600 to 29,144 and 32,600 to 53,599 | No lost entry. One `FalseDivergence`, below |

The sweep that found the three forms had 246,200 seeds, so this one is weaker evidence.

**Open: seed 29144.** A backup ends with the first entry of a move, which was never committed. The replica then stores a return whose list of addresses starts
the same way, and after a restart `MoveReplay` takes that entry for applied. Its log counts as diverged, so it would be moved aside in favor of the others'.
The trace shows no part of an epoch in this. I left it, since changes of the membership are to replace the returns.

## Cost

Nothing in a cluster that has never run `cep recover`. Afterwards a term takes 9 bytes in a message, and a restarted replica with an older disk
waits for a connection from another, up to 0.5 s. A replaced machine with a disk of an earlier epoch waits instead of exiting.

## For changes of the membership

The record names members by ID, and the ranges of terms do not depend on the number of replicas. A new membership needs only its voters in the record.
