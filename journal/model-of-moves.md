# The model of moves missed broken rules

**Problem.** The model refuted two of four rules that were broken on purpose, each in one of over 3,000 seeds. Its passes said little.

**Changes.**

- It checks the states that precede a loss: an elected leader without an acknowledged entry, a bound below one, a replaced machine with a bound,
  a return that is no rebuild, and a divergence without a restore.
- Followers apply late, replies to probes are delayed, and a leader's connections carry the history of its election, as in the product.
- New faults isolate the machines of one stale configuration, restore one replica after another, and override the wait while the excluded leader runs on.
- Each seed has few kinds of fault and its own rates, and a fault often follows an election, bound, move or consent at once. With all kinds
  in one uniform set, three rules on reports had no violation in 1,500 seeds.

**Broken rules.** `each_broken_rule_causes_a_violation` requires a violation for each, and none in that seed with the rule. The table has the seed that it uses. `scenarios.rs` has the scripted runs.

| Rule | Violation without it | Seed |
|---|---|---|
| `RefuseReturnOfOldDisk` | `EvictedSuccessor` | 18 |
| `RequireAllConsents` | `EvictedSuccessor` | 31 |
| `RecordOnlyUnanimousReturn` | `EvictedSuccessor` | 29 |
| `ConsentOnlyWithoutSuccessor` | `EvictedSuccessor` | 45 |
| `ConsentOnlyToConfiguredAddress` | `EvictedSuccessor` | 110 |
| `ConsentOnlyWithoutBound` | `EvictedSuccessor` | 105 |
| `CommitMarkerFirst` | `FalseDivergence` | 98 |
| `RefuseDivergedLeader` | `LostEntry` | 3 |
| `RefuseExcludedLeader` | `LostEntry` | 10 |
| `IgnoreContestedReply` | `LostEntry` | 10 |
| `ArchiveOnlyForLaterHistory` | `LostEntry` | 504 |
| `IgnoreReplyFromFormerAddress` | `LowBound` | 105 |
| `LearnMovesFromReplies` | `LowBound` | 105 |
| `DiscardRepliesAtExpiry` | `LowBound` | 1101 |
| `KeepReportsPerAddress` | `LowBound` | None of 10,000 since a move has two entries; scripted |
| `RefuseReplacedSender` | `ReplacedVoter` | 0 |
| `ConfirmMove`, `RetireAddressFirst` | `LostEntry` | Scripted |
| `ConfirmReturn` | `LostEntry`, `LowBound` | Scripted |
| `IgnoreDivergedReply` | `NoProgress` | 3 |
| `ReturnAfterConflict` | `NoProgress` | None of 10,000; it has a test of its own |
| `ExpireReports` | `NoProgress` | 168 |

The check `EvictedSuccessor` restates the documented conditions of a rebuild, so for the rules on consent it shows only that each is needed to enforce them.
I expected two more rules to matter for safety. Without `IgnoreDivergedReply` there were only hangs, probably because the rules on contested replies and diverged leaders
cover it. Reports that expire despite a bound caused no violation in 3,200 seeds, and I wrongly took that as proof; see below.

**What it found.**

- A rebuild loses the survivor's entries if the survivor is unreachable, its own predecessor runs, and the others have backups of that predecessor's time.
  They cannot tell that from a restore with outdated configurations, so no fix is possible. `docs/recovery.md` now says to keep former machines stopped.
- In 2 of 20,000 seeds, a machine was replaced again before it had applied its own return. Its disk equals a backup from after a move, so it may return once more,
  under the other conditions of a rebuild. The model now counts it as such a backup.
- The other violations of those seeds were errors of the model or its checks, such as a replica that counted as caught up before it had applied its log.

**Sweeps.**

| Code | Seeds | Violations |
|---|---|---|
| Before the fix of AI2 | 20,000 to 51,999 | 51091 ([AL1](bugs/al1-successor-confirms-move.md)); 20247 and 41998 ([an unconfirmed return](bugs/unconfirmed-return.md)) |
| 672a430 | 0 to 73,599 | 51091 |
| With both fixes | 0 to 246,199 | 17542, 43867, 58786 and 144286, which [needed](bugs/former-machine-runs-after-rebuild.md) the [epoch](cluster-epoch.md) |

Seed 226013 was an error of a check: a machine that ran through a repeated command got its bound from a delayed reply. The majority still refuses it.
In seed 20247 a report had probably expired after the bound, so reports are kept once there is one.

**Limits.** It has no snapshots, Raft's requests are atomic, and the drivers are modelled. The rules inside `History` have only their unit tests.
