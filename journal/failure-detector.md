# Replacing the failure detector

## Problem

The detector of `unavailability.md` had grown by one rule per late report. It still took slow holders for dead ones: a
hard disk, a holder short of CPU time or a congested link ended requests with status 3. Its recovery also cost more than
normal operation, so an overloaded cluster stayed overloaded. With CPU costs and limited links in the fault simulator,
509 of 1,400 overload seeds failed (`fault-simulation.md`).

## Choice

Three questions, each with one source of evidence; `docs/architecture.md` has the invariants. Claims, crowded holders,
turns, samples, both keep-alives, starvation pulls and the node-wide "blocked" flag are gone.

| Lines without tests; constants of type `Duration` | 76973b8 | Now |
|---|---|---|
| The decision: `worker/availability/` | 1,117; 26 | 870; 5 |
| With the supervision of sources, the leader's part and the stall report | 2,181; 40 | 1,616; 14 |

The first row missed the estimate of 550 lines. The second counts the old claims, handshake delays and disk timeouts,
and the new heartbeat table and late pulls, but no driver code.

## Where the design changed

| Design | Built | Why |
|---|---|---|
| A probe's phase is random within 8 s | Within 4 s, and a refused probe has failed at once | 27 s, plus the check interval and the announcement, left no slack below 28 s |
| A negative reply is reported after 20 s | When it is repeated after 12 s, or at once after an outage of 20 s | Without a leader the first read comes after 8 s, and a blocked file needs 5 s more |
| A stalled relay says nothing about holders | A *kernel timeout* at any source makes each holder answer one ping | Behind a partition, the leader offers holders one by one. A slow or killed relay causes no ping |
| TCP keep-alive on data connections | Only during the handshake; one probe per 8 s after 5 unanswered ones | 6,000 workers with 64 connections each would send 190,000 packets per second (computed) |
| A replica that hears other peers confirms | A replica whose own timers were timely for 12 s | A cluster with one holder has no other heartbeats |
| The holder list is fetched every 5 s | Every 8 s, and only if the leader has a holder that the worker lacks | The leader's list of lost cells already tells when a fetch is useless |
| Direct pulls from every holder | From 8 at a time, at the lowest priority, with a request for their holdings | The holdings replace the samples, and also find damage inside a segment |

## Moving work without closing the connection

| Option | Result |
|---|---|
| Close the connection when another source takes the work | Not built. Two slow replicas would abort each other's handshakes forever |
| Keep the pull, and drop its response if another source has been asked | Not built. With both sources 2.5 to 5 s late, every response is dropped |
| Let the store ignore duplicates | Not built. Every byte counter would need it too |
| The first response wins, and a source with a late pull gets no other | Chosen. A unit test alternates between two sources that are 2 to 40 s late |

## What was wrong at first

The first version failed 29 of 30,000 simulator seeds, and 8 of 200 in `holder-link`.

| Fault | Fix |
|---|---|
| A paused replica read old heartbeats from its socket, and took them for fresh ones. Reports were over 30 s late | A replica answers with its clock, and each heartbeat carries its time of sending on that clock |
| With that alone, 126 of 200 `holder-link` seeds ended as unavailable: heartbeats were 20 s late, so the replica confirmed the report | Only the time of sending is evidence, but any arrival prevents a confirmation |
| After a restart, a holder with a queue of over 10 s stayed reported, because only a block cleared the failed pull | A probe's reply behind a pull counts too: a dropped response would hold it up. Another failure discards that evidence |
| Probes and requests for holdings were repeated without a reply, and filled a link of 10 kB/s | At most 5 are unanswered per source |
| A failed holder missed its next probe while relays had pulls within the same cells | A direct pull ends without waiting for other sources |

After these, 60,000 seeds had no violation. In `holder-link`, 5 of 200 seeds still made no progress for 120 s: the
model's unbounded queue of 10 to 50 kB/s held responses whose leaves relays had delivered meanwhile. None ended as
unavailable.

The chaos checker and 100,000 seeds then found these, which `chaos-checker.md` describes:

| Fault | Fix |
|---|---|
| A replica confirmed the silence after a heartbeat that was 12 s late | The silence must last longer by twice that delay, unless the replica's own pause caused it |
| The heartbeats of a starved holder stopped, because the task that fed them queued behind pulls | CPU time of the other threads counts as progress too. The runtime's own counters advance only every 61 polls, which is about one turn of the queue |
| Congestion was forgotten 20 s after the last scheduler had died | It lasts until a fast reply |
| A holder that appeared behind a partition counted as alive | After any kernel timeout, a new holder must answer once |
| A slow leader led to status 4 after 22 s | While a leader answers, only the stall timeout applies |
| A probe was counted but not sent, because a slow stage owed all missing leaves | The probe makes the oldest of those pulls late |
| A recovered file stayed reported while the pull that would show it was queued | A list of holdings that has the file again withdraws the reply |

Left: in seed 82,682 a restarted holder's first response fails its proof, so an intact leaf in it stays reported until the
next probe, 8 s later. An earlier probe would make the rate depend on failures.

## Waits that added up

The independent check found three late reports, of up to 30.9 s, in 2,874 faults, and four late withdrawals in 100,000 simulator seeds.

| Finding | Cause | Change |
|---|---|---|
| Six truncated replicas of one small range | A leaf is in one pull at a time. All six tests were due together, one got the leaves, and the others lost their slot for 3 s | A test stays due until it has leaves. Holders that have refused everything no longer occupy the 8 direct sources, which a test with 16 replicas needed |
| Seven ranges on one blocked disk | Each waited 12 s from its own first negative reply | A further range with the same reason inherits the holder's earliest deadline, and needs one repetition |
| A report stayed 10 s after a disk had recovered | The worker stopped asking for holdings once the leader listed no lost cell, and its test pull was queued | It asks as long as it has negative replies |
| A restarted holder's first response failed its proof | That counted as a failed probe, and the next came after 8 s | One failed proof repeats the probe. Resetting it in the handler of negative replies changed nothing: a failed proof never gets there |

## The rarest late reports

Long runs found 24 violations in 24,000 chaos faults and 9 in 300,000 simulator seeds. With starvation of the schedulers made 30 times
as likely, 77 such faults after the first change gave no silence and no exit with 4.

| Finding | Cause | Change |
|---|---|---|
| Silence of up to 38.8 s before the acknowledgement; reruns that exited with 4 | The calls before a transfer wait while a leader answers, and had no stall timer. A rerun needed a leader for the address to advertise | Those calls announce stalls. A rerun goes on without relaying |
| Seeds 93,478, 1,074,958, 1,080,786 and 1,071,070 | A dead holder's kernel delivered old responses 10 s later, and they counted as evidence | Dating every response by its pull would make every congested link look dead. It is done only when an error follows, or a failed probe (seed 1,050,267 with streams, a paused holder), and by at most 8 s |
| Seed 1,094,629 with streams | The worker learned of a second dead holder, which withdrew the report for two probes | A holder that is learned for unsupported bytes inherits their failed probes |
| Reports at 28 to 34.5 s after a partition, without a working leader | The first pull crossed the partition 8 s late, and the 20 s started then | A kernel timeout counts from the holder's last response, at most 12 s earlier. That gains 4 s |
| In 4 of 400,000 seeds, a report stayed for over 10 s after a holder's recovery | Its responses failed two proofs in a row, and the next probe came 8 s later | Probes are 3 s apart after a failed proof |
| 31.7 s with all replicas truncated | An earlier node ID at a live address had evidence from that address, but nobody asked it for bytes until 8 s after the last leader | A response counts for every holder with that address |
| A worker waited without end for a healthy holder | Its 5 probes were acknowledged but unanswered, and the holder's kernel then dropped the connection | Probes go on, one per 8 s |
| 5 of 64 workers of a starved holder exited with 3 after all schedulers had restarted | Probably the holder's new handshakes took over 12 s, and a replica confirmed that silence | A replica that has never heard a holder needs 60 s. That also hit a node that was paused in its first second, so the first dated heartbeat now follows the undated one at once |
| A holder that was paused just after the cluster's start was reported, but not confirmed, in 24 of 40 runs | Its first heartbeat connection was refused and then waited for up to 1 s, while its session retried after 20 ms. Sending the dated heartbeat sooner had addressed the smaller part of that gap | A replica's announcement also ends the heartbeats' reconnection delay: 0 of 40. Counting an attachment as a heartbeat was rejected, because it has no date |
| Python raised 5 s after its report | The transfer waited for a leader to record the outcome | That outcome waits 1 s |
| 34 s without an event, while starved schedulers did not acknowledge | Direct pulls reset the stall timer, but their progress is announced only after the acknowledgement | Until then the stall counts from the start |
| `scheduler-cpu` seeds 1,000,066 and 1,000,165 made no progress | Indexing had strict priority over dispatch, and idle workers repeat their snapshots faster than a starved leader indexes them | Each tick also dispatches |

Left: in 3 of 200 `holder-link` seeds, no worker progresses for 120 s. About 100 workers queue two pulls each on a link of 12 kB/s, which the
model never drops, so a response takes over two minutes, and relays have delivered its leaves by then. The link stays full of
such duplicates. Cancelling a late pull cannot help, because its response has already left the holder's process.
