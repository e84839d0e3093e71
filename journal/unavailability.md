# When a worker reports a range as unavailable

This is the detector up to commit 76973b8. `failure-detector.md` describes its replacement.

## Problem

A range must be reported within 30 s, and never while it has a reachable source. The leader cannot
decide this: it may be absent, or may still hear a holder that this worker cannot reach.

## Choice

The worker keeps evidence per holder and not per range, so a check costs time in proportion to its
holders. Ranges enter only through *denials*: answers of a live holder that it lacks some bytes.
Probing a lost range and pulling without a leader are the same mechanism, a direct pull.

The threshold is 20 s and not 22 s, because the leader's last word can be a lease period late. Time
during which the worker was paused is not counted. Requiring only one failed probe after a pause was
rejected: a holder that restarts at that moment would be reported after one second.

## What was wrong at first

| First version | Found by | Fix |
|---|---|---|
| A denial counted 20 s from the first pull that met it. A holder that returned with an empty disk was reported after 29.5 s, and after 30.1 s with no leader | Chaos run | Direct pulls precede the leader's assignments, and a denial needs only 10 s |
| One old denial was enough, so a holder that had been repaired meanwhile was reported as corrupt | Chaos run | The holder must repeat the denial after 10 s |
| That fix made a request hang when two replicas had both lost a range | Simulation | See `fault-simulation.md` |
| Empty responses used up `--download-limit`, which would have stalled the search for the end of a hole | Reading | Unserved bytes are refunded |
| A delayed heartbeat of the leader counted as fresh evidence | Simulation | It is dated when it was due |

## Relays that have part of a cell

A chaos run reported 32 kB after 32.9 s. Its records show another worker whose range ended inside that
cell. The leader *claimed* every cell that any relay held, and a claim postponed the report for as long
as relays delivered anything from the same segment. The partial relay was assigned only to an idle
receiver, and this one had 30 s of other work. With slow relays the delay reached 36.9 s.

The first guess was that the 25 s of the progress timeout were too long. Any value fails, because other
cells keep renewing it. The simulation had the same blind spot: it excused a whole segment. Checked for
each leaf, the old code fails seed 6,534 of the first 70,000, and the new code none.

| Option | Result |
|---|---|
| A hard limit on what a claim postpones | Not built. A blocked disk already takes 26 s, so nothing is left to grant. It would also report a large range that relays hold entirely, and a Python read would raise |
| Ask each relay which bytes it has | Not built. Exact to the byte, but a new message and a round of connections to every relay |
| The leader subtracts the relays' selections from the receiver's | Chosen. No message changes, and a claim never covers a byte without a source |

The subtraction is symbolic and bounded: 2 relays per region, and 32 more per status. What it cannot
prove is not claimed, so the deadline wins. That leaves one imprecision: a report may include relayed
bytes of a cell that also has lost bytes, or that many relays cover only together, until they arrive.

An exact claim can still name relays that this worker cannot reach, so it is dated no later than the
last delivery of such a cell. The exit used to wait for the leader's whole walk over partial relays. It
now waits only while that walk delivers, with gaps of at most 5 s.

## A claim that lapsed

With 2,001 workers on a hot region and both holders killed, one worker reported its first 710 bytes
after 33 s, and then received them. The workers' starts were spread over 19 kB, so 80 relays had all
its bytes in that cell and hundreds had only later ones. All of them count as dense, so the dispatcher
chose among them without comparing. The claim was computed anew for each status, and could end
without any loss in two ways: after 8 exhausted relays the cell was abandoned, and relays that
completed the cell could push the decisive one beyond the 34 comparisons. A planner test reproduces the
first; the run's records do not show which one occurred.

| Option | Result |
|---|---|
| Compare every relay | Saturated the leader's thread in an earlier version |
| Store the relays that justify each claim | Chosen. A status only checks that they still work, and spends its comparisons on other cells |

The dispatcher uses those relays before it guesses, whatever the number of exhausted ones. The comparisons
now start at a random region and relay, so a rare relay is found by a later status.

## One deadline for a read

A batch of fsspec reads raised after 40.7 s. Two of its ranges had only a paused holder, but the error
listed one, which showed that it was a batch. Its request ended after about 20.7 s. The batch's other
pending reads were then submitted again, all schedulers were down, and that call took its own 20 s.

Every phase had a limit below 30 s, and their sum had none:

| Phase | Before | Now |
|---|---|---|
| Reads beside an unavailable one | A second request | Copied from the first request's store |
| The error of a batch | After all its other reads | At once, unless the caller asks for every result |
| Waits for a leader | 20 s for each call, after 12 s for a silent leader: `cep get` answered after 32.0 s | 20 s in all, silence included |
| Lookup, direct attempts, acknowledgement | Before the worker's clock started | Count as time without evidence, and shorten the 10 s of a denial |

A watchdog that fails a read after 28 s without a byte was rejected: it turns a queue at a busy holder
into an error.

## What the runs on 300 and 1,000 machines showed

Those runs had unjustified reports and long stalls (`real-machines.md`). Their records were read again.
Each cause below has a unit test, but the runs were not repeated, so its share in them is inferred.

| Observation | Cause | Fix |
|---|---|---|
| Most reports came 18 to 19 s after the leader's death, for five live holders on saturated machines. One of them lost its lease | All workers probed all holders in the same second, and abandoned each handshake after 2.5 s | First probes are spread over 8 s, and get 6 s. A probe that yields its connection does not cancel the leader's word |
| Some had the reason `missing`, although no data was lost | A fallback is also asked for the other fallbacks' segments, and its answer counted as a denial | A denial counts only for the holder's own segments |
| Strided requests waited up to 59 s for their last 20 to 70 kB, and ended together | The planner's limits on a hot holder had no deadline | A worker without a byte for 22 s pulls directly for 2 s |
| None; found by reading | With over 64 silent holders, the same 64 took every connection at each round. With 1,000, nothing was reported in 120 s | First probes precede repeated ones, and replace the oldest |
| None; found by reading | A cell without a leased holder was pulled directly at once, by every worker that lacked it | Only from a holder that the leader calls live, after two statuses, and not while relays have it |

Giving every probe 6 s failed an existing test: a holder's return was noticed too late. The longer
timeout now ends with the report.

The chaos checker then saw 28.1 s without a byte or a report. The only holder had been reachable for
3 s while the leader was paused: its probe reply restarted the 20 s, but came too early for a direct
pull. An idle worker now pulls from a returned holder after 3 s without the leader's word.

## A holder whose reads block, or that returns empty

The chaos checker measured 30.2 to 30.5 s when the disk blocked during an election. Nobody read for
about 4 s, the holder noticed 5 s after the first read, and it gave evidence until then. A holder's own
answer that it is blocked now shortens the 20 s to 13 s. A new leader also called a blocked holder live
between its attachment and its first report; it now waits for that report.

The holder could read a byte every few seconds, so that it notices without any request. That was not
built: the page cache would answer for a file in use, and any other file may be on tape.

The same sum of two waits arose for a holder that returns without its data: up to 20 s of outage, and
then 10 s for the denial. An outage beyond 8 s now counts toward those 10 s. If it returns with
a blocked disk, its answers since the outage are withdrawn as evidence.

With all schedulers down for 37 s, reports still came after up to 35.7 s. Direct pulls run in order, so
an empty or blocked holder answered probes, and nobody read from it until the backlog of the others had
drained. The worker now pulls one leaf of up to 32 segments of each such holder every 3 s, ahead of the
rest. A deleted file was then reported one leaf at a time, so a denied sample is followed by the rest
of its segment. Damage further inside a segment is still found only when it is read. Asking the holder for the list of
damaged cells that it sends to a leader would close that, and was not built.

## Probes that kept a hot holder overloaded

On a machine whose host had paused it, `hotspot` with 6,000 workers ended with 5,842 of them reporting
`unreachable`. A pause of all schedulers for 12 s reproduced it with 2,400 workers and holders of
167 kB/s. All workers probed the two hot holders, most probes timed out, and a failed holder was probed
again every few seconds for as long as any of its bytes were missing. So the overload outlasted the
outage by a minute, and 908 workers exited when the staged copies ran out.

| Option | Result |
|---|---|
| No repeated probe while the leader calls the holder live | Complete at 1.39 times the bound, with 28 temporary reports. One holder had lost its lease, and still got 300 connections per second |
| No repeated probe at all until the evidence is stale | Failed a test: a brief return without a leader went unnoticed |
| No repeated probe while there is a leader, until the evidence is stale | Chosen. Complete at 1.42, and new connections to both holders ended 15 s after the leader's return. 1,399 workers made a temporary report meanwhile |
| The holder admits handshakes through its send queue, newest first | Not built. The kernel's own replies to the connections would still fill that link |

The first probes remained: without a leader, each worker needed an answer from the holder within 20 s,
and 6,000 handshakes are 12 MB.

## Crowded holders

With holders of 83 kB/s, the two halves of the promise conflict: no worker can learn in 20 s that the
holder is live. These options were compared on paper:

| Option | Why not |
|---|---|
| The holder answers "busy" without TLS | SYN, ClientHello and FIN still take 560 bytes per worker, five times that link |
| Probes over UDP | They would fit, but need another port, are unauthenticated, and say nothing about TCP |
| Followers vouch for holders | No help while all schedulers are down or starved |
| Workers pass on their evidence | At the start of a job they have no connections to each other |
| Report on time, but exit only after a paced probe | Every outage of 20 s would give thousands of false reports, and Python reads would raise |

We chose to be late when both the leader and a crowded holder are gone, and right otherwise. The leader
knows the number of waiters and the link's rate, so it gives each worker its turn. While there is a leader, its
word alone reports such a holder on time, and only the exit waits for the probe. `hotspot` with 2,400 workers and all schedulers paused for 24 s then
had no report. A pause of 12 s had caused 1,399.

That was half of it. In `mixed` with 6,000 workers, all 2,001 hot requests stopped at the same 800 kB, and
gained 16 kB per half minute. The two hot holders had sent 25 MB each. The workers with the
shortest delays were starved, and each pulled the same first 32 kB directly, ahead of the first copies
that would have fed all of them. A direct pull costs about 16 handshakes, so it now waits 16 times as long.
Pulls that a busy holder refuses would do too, but a refused worker makes no progress without a leader
at any size, and the handshake is paid anyway.

## Pings for crowded holders

The delayed probes broke the 30 s by up to 5 minutes, and the leader's word alone could report a running
holder. The estimate of 560 bytes above had assumed a ClientHello. Without one, and with a reset from the
client, the holder sends a SYN-ACK, an ACK and the reply: about 200 bytes (computed). 2,001 such pings take
5 s of an 83 kB/s link, so they fit between 8 and 20 s, and both special rules were removed.

| Option | Result |
|---|---|
| A bare TCP connect | Not built. The kernel of a paused holder, or a proxy, accepts it |
| A ping whose reply has no node ID | Not built. An empty node at the same address would postpone the report until the worker's turn |
| Pings for all holders | A unit test showed a report after more than 29 s for a holder that answers only pings. It would also save little: without a leader, samples need a handshake 2 s later |
| Pings for crowded holders, and to check the leader's word | Chosen |

A review found two more gaps. A worker that reached only the leader was never assigned the crowded holder, and so never
failed at it; see the next section. And a failed probe of a silent holder was never
repeated, so a holder cut off from the schedulers alone stayed reported.

On 27 machines, the hot workers then gained only a few cells in the 35 s after their killed holders had returned, and one
had no byte for 31.5 s. Reading found two sources of duplicates, which were fixed together. Every keep-alive assignment
took the lowest cell, and now takes the rarest. And the turns counted from the leader's last word, so a fifth of the
workers were due to pull directly when their pings were answered; they now count from the return.

## A partition between peers

A new chaos fault cuts a worker off from holders or peers while the leader reaches both sides. The leader's word counted for each holder
until the worker's own attempt, and the leader offered them one by one: reports came after 21, 25 and 31 s.

| Option | Result |
|---|---|
| Every worker pings its holders regularly | Not built. It would cover a cut that no pull crosses, but costs every job thousands of connections per second |
| Any failure of a source makes the worker test every holder | Not built. Each killed relay would cause a round of probes |
| A pull that times out does that, with pings | Chosen. First reports came after 19 to 21 s, but 23 in about 600 cuts still took up to 35 s |
| Also no claim of a cell with a live holder | Chosen. Those claims had rested on stages behind the same cut, and any reachable relay had renewed them. 2 late reports in about 680 cuts remained |
| Also no claim once a holder behind the cut dies | Chosen. One of those two, after 36.0 s, was such a case |

The other, after 33.5 s, was a holder that had denied a range and was cut off before it could confirm that. Its denials were
answers, so the 20 s started again. A denial now counts as confirmed once its holder has failed for 4 s.

## Bytes that arrive through another peer

A delivery of a failing holder's bytes used to make the leader's word count as evidence again. One chaos
run reported after 30.6 s: the route ended with the leader, 12 s after the cut.

| Option | Result |
|---|---|
| That evidence expires 10 s after the leader's last status | Fixed that case. A review showed that it recurs if the leader stops later, and that any relay's deliveries postpone the report of bytes that no route carries |
| Only deliveries of a stage count | Not built. It needs a flag in each assignment, and is still late when the route ends |
| No delivery counts | Chosen. A routed range is reported after 20 s and then withdrawn; the worker does not exit while bytes arrive |

## A pause of all schedulers with thousands of workers

These runs had 3,600 of the 6,000 workers of `mixed` on one machine, at a tenth of the rates, with all
schedulers paused for 25 s. Each was made once. A dump of every idle worker's pulls showed the causes.

| Observation | Cause | Fix |
|---|---|---|
| Stalls of 30 to 33 s, after the leader's return | Direct pulls of hundreds of workers waited 28 s in a holder's queue. The starvation pull joined the same queue | A starved worker also requests one leaf with the highest priority |
| 26 false reports, by workers with hundreds of holders | Found by reading: deferred pulls took all 64 connections, so a cancelled probe was never repeated | Probes have their own 40 connections |
| A hot worker got its next byte 10 s after the leader's return | The planner's keep-alive restarted its 8 s at the attachment | The snapshot has the time without a byte |

With the first fix, stalls over 30 s went from 5 to 1, the third row. That run had no false report either, although it
lacked the second fix, so only a unit test shows that fix's effect.

With both hot holders killed instead, 1,051 reports came after up to 40 s. One relay had the only copy of a cell, and
1,177 receivers were assigned it: a backlog of 87 MB. It dropped their connections, counted as failing, and its claims
lapsed. Lost cells now respect the limit of a busy source. The latest report then came after 20.3 s, and the throughput during
the outage rose from about 46 to 52 MB/s.

## Replicas that took turns

One Python read raised after 31.6 s, amid six scheduler faults. We suspected the client's sum of waits, and
that was wrong. The holder's log showed that it had lost its state twice before. Each time it returned with a new ID and
published again, so the segment had three holders at one address, and each had to confirm its denial. A
leaf is in flight from one source at a time, and a pull dropped the leaves that were in flight
from another. With a range that fits one pull, one holder had its turn per retry.

| Holders that have lost the range | 1 | 2 | 3 | 4 | 8 |
|---|---|---|---|---|---|
| Report in a unit test, before | 21.8 s | 25.3 s | 28.8 s | 32.3 s | 45.8 s |
| After | 21.8 s | 21.8 s | 21.8 s | 21.8 s | 21.3 s |

A direct pull now keeps such leaves until their flight ends. That also replaced the earlier rule by which
a confirmed denial yielded to the others, which had been tested with two replicas only.

A holder that returned for 0.9 s once restarted the 20 s without sending a byte. Its probe reply now
starts the direct pull at once, and not at the next check.

## A worker whose own disk blocks

Small blocks are written on the transfer's thread, which also printed progress and handled signals.
The transfer now has its own thread. The thread of the syncs cannot do that job, since it blocks on the
same disk. A first version added the thread only while the machine had few threads, because 6,400
workers had exhausted `kernel.pid_max`. That made the behavior depend on the machine, and most of those
threads belonged to the nodes, so it was removed.
