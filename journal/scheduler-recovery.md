# The scheduler recovery rule

## Problem

A replica may restart with an empty or rolled-back disk and cannot detect that. If it votes, it can
elect a leader that lacks committed entries. openraft has no protection: `allow_log_reversion` only
lets the leader resend the log. The rule that we add is the only consensus logic of our own.

## The first rule was unsafe

It took the highest vote and log in one round of replies from every other replica, or an entry that
a leader committed after the probe. It had been reviewed on paper only. With five replicas and two
lost disks, which is within the promise, the first half loses an entry:

1. Leader A replicates entry e to B. B acknowledges, loses its disk and restarts.
2. C replies to B's probe, without e.
3. C receives e. A commits it with the acknowledgements of A, B and C, and answers the client.
4. A loses its disk and restarts. A, D and E reply to B, all without e.
5. B's bound is below e, so B, D and E elect a leader without it.

The replies are not simultaneous, and the one replica that was certain to know of B's
acknowledgement has forgotten it too. The model finds a violation of this kind after about a
million states (`--rule OneRound`). With three replicas it needs two lost disks, which no rule survives.

| Option | Result |
|---|---|
| Count only replies of replicas that are not recovering | A restart of the whole cluster deadlocks. Not built. |
| Two rounds, using the second | The same trace, shifted by one round (`IgnoreIncarnations`, 0.9 million states). |
| Repeat until two consecutive rounds see the same incarnations | No violation. Chosen. |

With equal incarnations there is an instant between the rounds at which all responders were alive.
A leader that still counts a forgotten response is one of them and reports it. Any other leader had
finished before that instant, so a majority held its entries. The cost is one more round trip: a new
cluster is ready 0.15 s after `cep cluster up`, and a restarted replica after 0.07 s.

## Other changes to the first rule

- **Rounds continue until the log has caught up, and can lower the bound.** A bound may name an
  uncommitted entry whose only holder then loses it, after which nobody could ever be elected.
- **openraft is not created before the bound exists,** instead of being told not to campaign.
  `elect(false)` does not stop it from voting. Outbound vote requests pass the same check as inbound ones.
- **No replica bootstraps.** Membership is fixed, so every replica writes the same first entry. A
  new cluster is simply one whose bound is zero.
- **A replacement keeps its replica ID.** With openraft's membership changes, "every other replica"
  would depend on a membership that an old disk has forgotten. A new address is a committed fact
  that replicas also exchange when they connect. The price: a cluster cannot grow from 3 to 5.
- **A corrupt log keeps its readable prefix** instead of starting empty. A prefix is just an old
  disk, and it loses less when several replicas are damaged at once.

## Making the model finish

An explicit network was never tried: responses count at their receiver at once and may be acted on
at any later time, and a leader's entries stay deliverable forever, which covers delay and
repetition. The first version still did not finish in 20 s for three replicas. It became 17 million
states after excluding old disks that extend the current log, and after pruning states in which no
election or superseded leader remains. Five replicas also need the first round as one atomic step.
The instances are small (up to 3 restarts, 3 elections or 2 entries), so this is evidence and not a
proof. The model has no snapshots, address changes or override; process tests cover those.
