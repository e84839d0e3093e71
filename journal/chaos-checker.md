# The black-box checker

## Problem

The five promises must hold under every fault, and the authors' own tests share the authors'
assumptions. The checker was written from the promises and the command line alone, before the
product first ran. It has to check local clusters and real machines alike.

## Design

- **Injection, recording and checking are separate.** A fault is recorded with its *effect*: what it
  entitles the product to do. The checker reads only effects, so faults may overlap at random, and no
  scenario needs its own expected result. Scripted scenarios, one at a time, would give about two
  faults per minute, because an outage must last 30 s. Concurrent loops give 70 per minute and cluster.
- **On real machines the launchers observe the faults**, by UDP heartbeats and by their own restarts.
  The alternative, importing the log of whatever injects them, would tie the repository to one tool.
- **Small requests that exit at once** are the probe for lost log entries. A running worker registers
  again with each new leader, which would hide the loss.
- **Interface counters** check the worker's own claim about resumed bytes. The allowance was fixed
  before the first run. The highest use of it has been 95%.
- Blocked reads use fanotify permission events, clock jumps libfaketime, and full disks a small tmpfs.

## Can it fail?

The first 8,600 faults showed no violation, which could also have meant a blind checker. So seven
defects were put into a copy of the product. Each was detected in one run of at most 100 s.

| Defect | Violations of the matching promise |
|---|---|
| Proofs are not verified | 60 wrong outputs |
| The journal is ignored on resume | 32 resends, by the worker's count and by the interface's |
| A restarted replica votes at once | 5 acknowledged requests lost |
| Unavailability after 32 s | 12 late reports |
| Unavailability without a failed probe | 49 false reports |
| No `fsync` of payload and journal (real power loss) | 16 wrong outputs, 15 resends |
| No `fsync` of the Raft log (real power loss, in the same run) | 205 violations of durable requests |

## What it found

| Finding | How | Fix |
|---|---|---|
| A worker printed `acknowledged`, lost power within 0.4 s, and came back under a new request ID | Real power loss, 2 of 1,920 requests. No local kill can show it | The request file and its directories are synced before the acknowledgement is reported |
| A report after 30.1 s: all schedulers down, and a holder that had lost its state. The 20 s ran from the first direct pull | 1 in 4,063 faults. Earlier runs had maxima of 25.5, 27.2 and 29.5 s, so printing the maximum gave warning | A denial is reported sooner than silence |
| A range was reported as corrupt 15 s after its holder had been repaired. The retry waited behind the worker's backlog | Only after requests longer than 30 s were added to the load | A denial must be repeated, and retries go first |
| A permanent outage: a replica lost its identity file, kept its snapshot, won an election and never served | Only with both damage to single files and continual compaction; then in 4 of 16 clusters | The identity is restored from the snapshot |
| A request at 95% received nothing for 32 s, without any fault | 100 machines. Its last bytes had a demand of one, on a holder without slack | None in particular; see below |
| Reports after 30.0 to 39.9 s of bytes in cells that a relay held only partly, or that no relay held while relays delivered others | 1 of 583 reports at first; then 8 in 42,000 faults, and 3 among 600 workers | The leader claims a cell only if the relays hold all of the worker's bytes in it (`unavailability.md`) |
| A Python read failed after 40.7 s, and a worker that was isolated just after connecting answered `retry` after 32 s | Once each | Consecutive waits for a leader share one deadline |
| A partial output appeared before its index. A kill in between left a short file that looked complete | The first long run with `--allow-partial`: 4 requests in 20,500 faults, by the kill that waits for the output | The old output is removed and the index is written before the rename |
| A long-lived client lost the schedulers: two replicas had been replaced at new addresses, and the third failed | 2 of 40 clusters | Every replica announces all addresses |
| Reports after up to 34.2 s of a holder whose reads blocked during an election | 3 in 20,000 faults. Listing all delays above 26.5 s showed that nearly all had a blocked disk | A blocked read dates the evidence back, and shortens the wait |
| Reports after up to 35.7 s: no leader, a long backlog, and a holder that answers probes but has an empty or blocked disk | 3 in 23,700 faults | Without a leader, a worker pulls one leaf of each segment ahead of its backlog |
| After that fix, only the sampled leaves of a deleted file were reported | Read in a timeline; the checker did not flag it (see below) | A denied sample is followed by the rest of its segment |
| A Python read failed after 31.6 s: its holder had lost its state, all schedulers restarted, and five more faults of replicas followed | Once in 49,500 faults, in a repetition of seed 13, after four new seeds (26,851 faults) had been clean | The scheduler faults were incidental: the holder had three node IDs, whose denials were confirmed in turn (`unavailability.md`) |

The later findings occur about once in 5,000 to 10,000 faults, so a clean run of 4,000 says little:
seeds 11 and 12 had been clean before the first of them. Four machines of 8 cores inject 20,000 faults
in 8 minutes, and nine such rounds (148,000 faults) found the rest. After the last two fixes, a copy of
the checker with 4 to 12 times the weight on the faults involved injected 6,900 faults without a late report.

The 31.6 s needed a coincidence, since no episode damaged more than one holder. One now truncates all
of 3 to 6 replicas, one of which has up to three node IDs, under requests of at most 4 kB, and half the time
stops all schedulers. Nine such episodes gave two late reports before the fix (34.7 s in Python, 35.8 s in
`cep get`). With the fix and the same seed, the latest came after 22.4 s.

## Crowded holders

Commit 503c432 passed 48,339 faults, 15 machines and `all-kills` with 6,000 workers. None of these
takes away both holders of a range that 256 workers wait for, or the leader for more than a few seconds at that size.
The runs that did are `mixed` with `--slowdown 6`, and either a `kill` of `h0` and `h1` (`at_s` 2,
`duration_s` 7.5) or SIGSTOP of all schedulers from 15 to 40 s. Each ran once.

| Commit | Run | Observation |
|---|---|---|
| 503c432 | Hot holders killed, 375 workers per 4 cores | A collapse: 11,182 false reports, and 3,188 of 6,000 complete after 330 s. The machines were about 90% busy or stolen. That looked like overload alone |
| 503c432 | The same with 2,400 workers, 70% busy | 24 violations. New hot bytes arrived only 40 s after the holders' return, so overload was not the whole cause |
| 503c432 | 6,000 workers, 250 per 8 cores | 1,920 violations, mostly stalls of up to 58 s; that gap was 93 s. 37 s after the kill, 1,924 leases expired within one second, under an unchanged leader |
| 77f22ee | The same; waiters no longer repeat their probes of a crowded holder | A collapse: 10,891 false reports, and 2,852 complete. The leader's thread was 100% busy, mostly in evaluating relays, and 6,726 leases expired |
| 7f92b4f | The same; a status evaluates only relays that add a cell | The thread was 46% busy, no lease expired, and there was no gap. One report came after 33.0 s, probably of bytes that relays had claimed |
| 503c432 | Schedulers paused, on one machine of 32 cores | 67 workers made temporary false reports, about many holders besides the hot two; 6 stalled for 30 to 38 s |
| 7f92b4f | The same on 27 machines | No report at all, at most 70% busy, so those false reports probably came from that machine's load. 4 workers stalled for 31 to 39 s; not diagnosed |
| ed017b9 | Hot holders killed, with pings and stored claims | The latest report came after 20.5 s, but one worker stalled for 31.5 s, and 651 gaps exceeded 20 s. For 35 s after the holders' return, all waiters gained the same few cells |
| f5c11c8 | The same; keep-alives take the rarest cell, and turns restart at the return | No violation, and no stall above 17.1 s. The relays ran out only after the return this time, so the runs differ in more than the fix |
| ed017b9, f5c11c8 | Schedulers paused | No report; the longest stalls were 28.4 and 27.9 s |

The first diagnosis blamed the waiters' handshakes with the returning holders, and was read from the code. Its fix
alone did not help; the expired leases had been the better clue. The second fix was not measured without the first.

The chaos checker was clean on 77f22ee (36,476 faults), and found one report after 30.6 s on 7f92b4f (36,271 faults, seed 324).
The worker was cut off from the range's only holder, and relayed bytes kept arriving for 14 s. Deliveries make the leader's
word about an unreachable holder count again, and all schedulers stopped 12 s after the cut. Deliveries no longer
have that effect.

Earlier benchmarks on 100 to 1,000 machines had unjustified reports and stalls too; see `real-machines.md`.

## A worker that reaches the leader but not its sources

The first run of this fault was clean, with about 30 cuts. At its usual weight it gives 100 cuts in 9 minutes,
so a copy of the checker gave it 12 times the weight: 600 to 700 cuts in two runs of 170 s.

| Commit | Violations | Cause |
|---|---|---|
| ed017b9 | At the usual weight: 2 late reports and a stall of 38.7 s in one of two seeds. On 15 machines: 4 late reports | The leader's word counted for each holder until the worker's own attempt failed, and the leader offered the holders one by one |
| 0e38654 | 23 late reports, up to 35.1 s | They came 16 s after a relay's delivery, which renewed all claims, probably also those of stages behind the cut |
| a644a8d | 2 late reports | A holder died behind the cut, and its cells were then claimed (36.0 s). A holder denied a range, and was cut off before it could confirm that (33.5 s) |
| ebe55db | 0 | |

The 33.5 s were at first taken for an error of the checker, on the guess that the holder's damaged state had
left the range servable. The holder's log and the reason in the report showed otherwise.

## Mistakes and limits

- The first load had only requests of about 5 s. That left "the holder is lost while its ranges are
  still queued" untested, although the list of faults looked complete.
- Partitions cut a worker off from one holder or from every host, so a stage could always replace the
  holder, or the leader was lost too. Reading the code showed that a worker which reaches the leader but no
  holder relies on other rules. That fault was added last, and changed the faults that each seed draws.
- Twelve workers never made a holder stage for demand, which takes 16 waiting requests. Bursts of 24
  do, and the stage is recognized by the payload that its interface receives, not by `cep status`.
- The check that a rerun keeps its request ID was at first applied across `cep rm` and a new seal.
  That was wrong: the removal answers the request, and the rerun is a new one that keeps the data.
- The limit of 30 s without progress is stricter than the promise: a request that waits in the queue
  of a reachable holder prints progress lines and breaks no promise. The check was kept, since such
  a stall is worth knowing about. It fires when machines are overloaded (`real-machines.md`), and it
  fired once at 32.2 s when the only holder returned for 0.9 s: that restarts the worker's clock
  without a byte. The report came 20.1 s after the second loss; `unavailability.md` has the fix.
- The checker times the reports that are made, and stalls. It misses a range that should have been
  reported while others made progress, if its holder returns or its worker is killed first: from
  outside it is not known which bytes a worker has.
- For the same reason a relay is not counted as a reachable source when a report is checked.
- Chains are shown per request: a worker is killed after it has both received 1 MB from relays and
  sent 1 MB. Whether it forwarded a cell that it was still receiving cannot be seen from outside.
- Not covered: a worker whose own disk blocks, and the override with a survivor whose disk is old.

## Slow is not dead

The checker had one slow fault, a holder at 60 kB/s, and excused every stall during it. It passed 76973b8, which scripts
of a hundred lines could make report healthy holders. Nine episodes now run on a holder of their own, so that they neither
wait for the other faults of holders nor dilute them.

| Episode | On 76973b8 | First attempt that did not reproduce it |
|---|---|---|
| `slow-disk` | False reports in 2 of 4 full episodes, and one exit with 3 | A delay on every read keeps the window small. The first reads have to be fast |
| `blocked-file` | The healthy version exits with 3 | |
| `starved-holder` | 22 to 63 exits with 3 in each of 3 full episodes | 64 equal requests, with stops of 1.5 s: one copy was enough, and all completed in 12 s |
| `congested-link` | 1 exit with 3 of 128 workers | |
| `relay-only` | The Python read raises | |
| `holder-reboot` | The option does not exist | |
| `large-packet-loss` | Silence for 49 s | |
| `rerun-without-quorum` | Exit with 4 | |

CPU starvation uses SIGSTOP and SIGCONT, driven by the process's CPU clock. That needs neither root nor cgroups nor busy
loops. Like a quota, and unlike a low priority, it stops the heartbeat thread too.

A `stalled` event could hide a missing report: the holder returns after 35 s, no report is ever made, and so none is late.
The checker therefore checks each stall for requested bytes without a holder. That check found the first defect below.

### Findings in the new detector

| Commit | Finding | Cause |
|---|---|---|
| fbc975f | With one blocked file, a healthy version exited with 3, and reports came after up to 31 s or never | Cached reads ran on the event loop, and a fanotify hook blocks them whatever their flags. Heartbeats then stopped too. Fixed in f49ae2d |
| fbc975f | 4 of 200 seeds of the simulator's `holder-link` ended as unavailable | A replica confirmed a silence that followed a heartbeat which was already 12 s late. Fixed in 7487d3e |
| fbc975f | A report after 34.7 s, once in 4,841 faults | The worker was cut off from all peers, and a holder returned under a new node ID. Probably its heartbeats counted until a pull from it had timed out |
| fbc975f | An exit with 4 although every byte was durable, once | A starved leader kept its term, and did not acknowledge within 22 s |
| 7487d3e | 29 workers exited with 3 behind a congested link, in both episodes that coincided with a long loss of all schedulers | Only a replica's slow reply marked the link as congested, so kernel timeouts confirmed the report 20 s later |
| 8182179 | 13 of 64 workers exited with 3 at a starved holder, in one episode. It was the only violation in 2,093 faults, whose latest report came after 23.7 s | Probably the task that feeds the heartbeat thread waited over 8 s behind the serving runtime's backlog |
| 8182179 | Simulator, seed 83,886 of 100,000: a report of a dead holder was never confirmed within the limit | A replica resumed from a pause of 45 s, and took the holder's last heartbeat for one that a congested link had delayed |
| 8182179 | Simulator, seeds 49,295, 75,805, 82,682 and 87,450: a report stayed open 10 s after its holder had recovered | The pull that would withdraw it came late |
| 7487d3e | Simulator, `holder-link`, seeds 123 and 151 of 200: no progress for 120 s | Not diagnosed. The link's unbounded queue may hold minutes of responses that relays have already delivered |

The check that a rerun needs no quorum was at first applied to complete outputs too. Their state is gone, and verifying them
needs the catalog, so it now covers only incomplete ones.

Three runs of 16 clusters met a load average above 400 from other work. All clusters were then silent for up to 16 s at
the same moments, so those runs say nothing about the limits of 5 and 30 s.

### Throughput under overload

`cargo xtask bench overload --saturating-workers 170`, on 4 cores of a machine with other load. Each figure is one run, in MB/s.

| Workers | 76973b8 | fbc975f |
|---|---|---|
| 170 | 142 | 128 |
| 340 | 179 | 160 |
| 680 | 109; 103 in another run | 158 |
| 1,360 | 100; 80 in another run, where 154 workers reported ranges | 122 |

Every request completed in all runs. The lowest rate is 56% of the peak before, and 76% after. The disk scheduler and other
changes to the data path lie between the two commits, so the difference is not the detector's alone.

`basins` at scale `wide` with `--slowdown 4` (seed 73, lingering workers), and all schedulers paused from 20 to 34 s, ran once on
fbc975f on 32 idle cores. No worker exited with 3 or 4; 571 reported ranges temporarily, and 2,473 printed `stalled`. The limit of
400 s was too short: 5,979 of 6,000 had completed, with a median of 288 s and a bound of 87 s. The cores were 71% busy on average.

On da5194a, with the saturating count measured by the benchmark, 142, 284, 568 and 1,136 workers got 124, 154, 168 and
154 MB/s in one run. The lowest rate is 74% of the peak, and that of the most workers 92%.

## Streams, caches, revocation and pinned copies

- **A stream is an attempt like any other,** so it gets the faults of workers and all checks of reports. For `--skip-bytes`,
  the client selects a further range before the recorded request and skips it, so no check has to know about skipping.
- **Cache files are recognized by their content,** not by their names or by `cep status`. A fault is recorded only for a node
  that has such a file, so the counts show that caches were in use.
- **A successful drain or replication adds a holder without faults to the record.** Taking the placement from `cep ls --node`
  would trust the product. The other nodes restart without their caches before the read, since a cache would hide a lost copy.
  The random faults of holders pause meanwhile, because they erase disks.
- **A revoked worker that reaches a scheduler exits within 0.2 s,** which says nothing about nodes. In 40% of the episodes it is
  therefore cut off from the schedulers first.

Five defects were put into one copy of the product, and one run of 130 s with 8 clusters detected each.

| Defect | Detected in |
|---|---|
| A stream skips one block in 4,096 | 8 streams |
| Caches ignore a removal | 4 of 4 removals |
| Nodes ignore revocations | 1 of 2 episodes |
| A drain counts copies on other draining nodes | 2 concurrent drains |
| `replicate` makes one copy too few | 1 of 6 episodes. The damaged replica covers all but one group, which weakens this check |

The checker's own mistake: it required received and unavailable bytes to add up for a stream that exits with 3. Such a stream
stops at its first reported byte, so the consumer's exact count replaces that sum.

Not covered: the memory of a stream, a cache that exceeds `--cache-size`, revoked nodes, expiry, and a drain without space.

The exemption of complete outputs from "a rerun needs no quorum" (b037ee7) was reviewed by a model that had not written it. It
narrows the check to requests with stored records, as promised. An exempt rerun still may not answer `retry` after 12 s with a quorum.

### Findings

None concerns the new features. The false reports of `starved-holder` and `congested-link` did not recur.

| Commit | Finding | Cause |
|---|---|---|
| ca344ba | 3 reports after up to 30.9 s, in 2,874 faults | The 12 s until a negative reply is final began anew for each replica and range. Changed in ca4baf8 |
| a9acdaf | A false report in 1 of 10 `slow-disk` episodes | Hundreds of slow cached reads were timed as one blocked call. Fixed in 10bd912 |
| a0d1c72 | 14 silences of up to 38.8 s, in 10,152 faults | The stall timer starts at the acknowledgement, and the waits for a slow leader before it probably add up. Open |
| a0d1c72 | 2 reruns exited with 4 | Starved replicas answered "not the leader", and the stored records were not used. Open |
| a0d1c72 | Reports after 31.7 and 34.5 s, with starved schedulers and a partition from all holders | Not diagnosed |
| a0d1c72 | A report after 31.3 s in `relay-only` | Probably the documented start of the 30 s at the first attempt to cross a partition, which the checker cannot see |
| 938f206 | In 13,990 faults: that report and one silence again; a Python exception after 33.5 s with starved schedulers; 31.7 s with all replicas truncated | The last has the same faults as a finding on ca344ba (old node IDs, and no scheduler from 9.7 s on), so ca4baf8 did not remove its cause. Open |

Four runs of under four minutes (12,378 faults) had shown none of those on a0d1c72, apart from a warning at 28.5 s. One long
starvation of the schedulers gives several violations at once, so the number of such episodes matters more than that of faults.

## When a partition starts

In `relay-only`, reports came 28.5 to 35.3 s after the start of requests that a relay was serving. The check was wrong: it counted
from the start, although the documented 30 s begin with the first attempt to cross the partition. It also passed the same episode
without any report, so it penalized reporting and not silence.

| Option | Result |
|---|---|
| Exempt requests that complete | Rejected: no report of that episode would be timed |
| Count the host's packets to the holder at the router | Rejected: a Python reader shares the host and its slow link, so a packet belongs to no attempt |
| Poll the process's sockets every 100 ms | Chosen. The last poll without a socket is the start, and an unobserved attempt counts from its own start as before |

The observation also allows a check that was impossible before: a request that is open 30 s after its first socket must have reported.

In 79 episodes, 74 workers opened such a socket, 0 to 15.6 s after their start. 69 of them reported, 16.1 to 23.4 s after the socket
and up to 32.1 s after the start. No check fired.

## Power loss with caches and pinned copies

On bde1ced, the fleet launcher passed 84 power losses of 9 machines, whose nodes each had 11 to 37 MB in their caches at the end.

A second cluster had three machines, each with a scheduler and a node, which lost power 30 times in all. A fourth machine published a
version about every 2 s, drained its holder or requested three copies, and deleted that holder at once. It also streamed from a slow holder, so that the
three cached. All 208 versions were then correct as downloads and as streams, and `cep replicate` hashed each promised copy without
a repair. A control file without `fsync` lost lines in each of the 30 power losses. The slow holder never lost power, and received 29 of the
copies, so those prove nothing.

## Findings on bde1ced

33,015 faults gave 14 violations. The silences before an acknowledgement and the reruns with status 4 did not recur. Only the first
two causes below were reproduced; the others come from timelines and the code.

| Finding | Cause |
|---|---|
| All replicas truncated, with old node IDs: 31.4 s in a script that pauses the schedulers from 1.5 to 7.5 s and kills them at 9.7 s; 15.3 s without old IDs | Only a direct pull asked an old ID. It needs two lists of lost cells from one leader, or 8 s without a leader, so short-lived leaders postponed the 12 s of the negative reply. With f96549a, the script gives 14.5 s |
| 3 workers received nothing for 88 s after `congested-link` | The holder's kernel drops the connection after the worker has used its 5 probes, so the worker never sends again and gets no reset. A script that pauses the only holder for 25 s, and then drops its packets for 12 s, left such a half-open connection on bde1ced and 48b4c0a |
| 5 exits with 3 in 1 of 30 `starved-holder` episodes, 14 to 17 s after a restart of all schedulers | Probably the holder's new handshakes took over 12 s, and replicas that had never heard it confirmed its silence |
| Python raised exactly 5 s after its logged report, three times | It waits that long for a leader to record the outcome |
| A credential that was issued after a revocation was refused | The revocation had the time of a leader whose clock had jumped. The list of promises had denied that dependence |
| A Python read answered `retry` just after its report | Not diagnosed |
| Two Python downloads were silent for 31.6 and 34.0 s | The first had received bytes at 6.6 s, and the second probably read from a slow cache. The check cannot see either, and was left strict |

Those were seeds 913 to 917 (27,832 faults), and 918 with `relay-only` alone (5,183 faults, no violation). On a0d1c72, the simulator's
100,000 seeds from 1,000,000 had 2 violations, the same with streams 2, and the 1,400 overload seeds 4.

## Findings on 8ba0948

Seeds 7,313 to 7,317 gave 3 violations in 27,024 faults. The half-open connection, the false exits with 3 and the late Python exceptions did not
recur, and the script for the half-open connection completed 4 s after the recovery. 130 power losses gave no violation. 17 pinned copies went to the holder
that never lost power. The causes below come from timelines, traces and the code; none was tested by a change.

| Finding | Cause |
|---|---|
| Starved schedulers: 0 bytes shown for 34.3 s, then status 4 with all 10 kB durable | Direct pulls before the acknowledgement reset the stall timer, but progress is emitted only after it |
| Starved schedulers and a blocked disk: reports after 25.7, 28.5 and 30.5 s | Further ranges are confirmed in rounds of 2 to 3 s. One block needed a third round, probably because a pull had it during the second. The starved worker's 30.8 s had the same pattern |
| A Python read was silent for 32.0 s, and completed 11.3 s after its path had recovered | Probably it had bytes by 25 s, since it logged no stall. The check was left strict |
| `holder-link` seeds 5,000,145 and 5,000,174: a removed version stays cached | The leader orders the removal when a holder has attached again and listed its cache, and those messages wait in the link's queue |
| Seed 2,111,689: a report is open 10 s after a holder's return | The next probe came 7.7 s after the return, and its pull was queued. The reply to a further probe came at 9.85 s, and the report was still open 0.15 s later |
| Seed 1,194,217 with streams: a new report of intact leaves, not a late withdrawal | Both probes failed their proofs. The second has a fixed time, so the shorter spacing after a failed proof begins only with the third, after the report |
| Seed 1,102,378 with streams: no report 30 s after an isolation | Heartbeats that were sent 14.5 s into the isolation arrived at its end, after the holder's crash. Their replica had started during the isolation, so a real holder would have had no connection to it; probably a defect of the model |

### The test of a paused holder

aa2c7f9 gives the replica one heartbeat before the pause in `only_a_replica_confirms_the_report_of_a_paused_holder`, and adds a test for a
replica without one. A model that had not written the change reviewed it. The old assertions are unchanged for all 24 scenarios. The new test still requires the
report within 28 s, and limits the confirmation to between 59 and 64 s. The pair is therefore as strict for the report, but not for its confirmation in the
original case, which took at most 28 s. That is a change of behavior, not the repair of a wrong test. The new test has one scenario, and none restarts a replica.

With real processes and a paused holder, a restart of all schedulers moved status 3 and the exception of a Python download from 20 to 22 s to 61 or 62 s. An in-memory
read raised `RetryError` instead of `UnavailableError`. The reports came after 20 to 23 s in both cases. The 60 s are a replica's time without a late tick, so
replicas that all restart or pause more often never confirm such a holder. The chaos checker still expects a confirmation 30 s after the return of a quorum.

## Findings on 8602250

This commit adds the stall before an acknowledgement, and the earlier reconnection of heartbeats. The checker is unchanged, and the author of those two changes ran it:
seed 8,101, 28 clusters for 9 minutes on 32 cores. Power loss and the simulator's 100,000 seeds were not repeated.

The first run is invalid from its fourth minute. Its shell exited, and the kernel sent SIGHUP to the orphaned process group, which had paused members. That killed holders and
schedulers without the checker's knowledge, and it counted 4,678 violations. Of those, 100 false reports were listed, all about one holder that had been killed in this way.
Two violations precede the signal, and count: a report after 30.8 s, and a Python download that logged a stall at 25 s and completed at 33.4 s, without a report of a range that had had
no holder for 30 s. One later stream had reports after 30.3 and 31.6 s, which the signal may not explain. None of these was traced.

The second run had 24,814 faults, no report later than 26.2 s, and one violation. A stream received all of its bytes by direct pulls while five starved schedulers had no leader, and exited with 4
after 48.5 s, when a majority had been reachable for 14.3 s. It announced no stall, so it probably failed at the acknowledgement timeout, and its consumer, which blocked for 34 s, delayed the exit.

## Findings after the replacement of the detector

The checker now demands a fact for each confirmed report: an expired lease, the holder's denial, or a file that has been blocked for 60 s. All runs had `--python`, and
shared 32 cores with builds and tests.

| Commit | Seed, clusters, duration | Faults | Violations |
|---|---|---|---|
| 390f46e | 7,100, 4, 7 minutes | 2,228 | Over 70. Most followed a stall of the machine's disk. Before it, about a dozen false reports had one cause, which feb735d and 0bede38 removed: a holder with a new ID at its old address, and no leader |
| 3b01d83 | 7,200, 8, 5.5 minutes | 4,111 | 0. The latest report came after 22.8 s |
| 1bbf4d9 | 7,300, 14, 8 minutes | 10,148 | 7, below |

These causes are read from the records. None has a fix or a script yet.

| Count | Violation | Cause |
|---|---|---|
| 2 | A Python read reported a blocked file 39.3 s after its start | No scheduler ran for its first 18 s, so it had no holder to ask. The report came 21.3 s after their return. A Python call shows no acknowledgement, so the checker counts from its start |
| 1 | `RetryError` for a file that had been blocked for 99 s | The same outage delayed the file's first read by 39 s, and the disk timeout counts from that read. The checker counts from the fault |
| 2 | `RetryError` with the ranges of a dead holder, although a majority ran | The leader was paused or cut off in the seconds between the report and its confirmation |
| 1 | A report of 9 kB for 2.8 s | The worker had been paused for 60 s, in which a slow holder restarted. It reported that holder 0.8 s after it resumed. Which clock had run is unknown |
| 1 | A stream of 48 MB had no answer in 150 s | It progressed throughout, at about 230 kB/s. Why it was so slow is unknown |
