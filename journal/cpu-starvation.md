# Workers on saturated cores

## Problem

Three known issues had no trace: exits with 4 in `cpu_overload.py`, and, in `scheduler_pause_on_saturated_cores.py` with
`CORE_COUNT=2 WORKERS_PER_CORE=380`, temporary reports and up to 55 s without bytes or a `stalled` event.

A model ran both scripts with release builds, and sampled each thread's `schedstat` every 3 s. It also kept every JSON line, and
used `perf`, `strace` and the kernel's stacks. Other programs loaded the machine's other cores and its disk. Each row below is one
run, and equal runs differ by a factor of two or more. No run had status 3 or a wrong byte. No packets were recorded.

## The silence was a chain of fsyncs

The first guess was that a starved worker's late timers count as pauses, which its idle time excludes. The lines disproved that:
in all 201 workers with a gap over 30 s, it began above 95% of the request, and lasted until the output was complete or `slow_output` was announced.

- Those workers had all their bytes. Their lines repeated an older count, since the last step sent no progress event.
- 867 threads were in `rq_qos_wait`, the writeback throttle of the block layer, mostly under `fdatasync`, while the device had no request in flight.
  Presumably a waiter gets its slot, and then waits for the core. An fsync took 2 to 4 s even for a process on another core.
  On a loop device with a journal, 677 threads were in `__jbd2_log_wait_for_space` instead.
- The last step waits for the running sync, syncs again, hashes, renames and syncs the directories. Its clock restarted between
  these, so it announced no chain whose parts took under 25 s each.

On tmpfs, the longest gap of `cpu_overload.py` fell from 72 s to 26 s with the same binary.

**Fix.** The intervals without progress add up for the announcement. The stall timeout still restarts with each step, since a large
output may take hours. A last step that takes over 450 ms sends a progress event, and its stalls have the current counts.

Two gaps on tmpfs, of 31 and 33 s, were in the middle of a transfer, and remain untraced. They may be the first guess, or a delay of the recorder.

## Starvation sustained itself through small pulls

A pull's size follows the rate, and is 8 KiB below 500 kB/s. A worker that waits for a core has a low rate, so it took its link for
slow, and chose the size that costs the most CPU time. 760 workers took about 0.6 s of CPU time each for 6 MiB.

Each of a holder's two threads then ran for 1 to 2 ms per second, and was runnable for most of the rest. Once the schedulers pause,
no heartbeat arrives, and each worker pings all 24 holders every 5 s and connects to 8. A holder cannot answer that within 20 s. The first reports came
20 s after the start of the pause. The holder monitor has no exception for load, so it reported far more than commit d4e35c2.

**Fix.** While its timers are 25 ms late on average, a worker pulls one second of its rate from a relay, up to 256 KiB. Admission
control already had that threshold. Below it nothing changes, because larger pulls cost makespan (`worker-cpu.md`).

| 760 workers on 2 cores | Outputs on | Median, s | Workers with a report | Longest gap, s |
|---|---|---|---|---|
| Commit d4e35c2 | Disk | 208 | 0 | 64 |
| The holder monitor | Disk | Stopped | 650 | |
| The same | tmpfs | 286 | 743 | 33 |
| Larger pulls from all sources, alone | tmpfs | Half were complete before the pause, so the script stopped | 0 | 5 |
| With the shared tick and the sum of the intervals | tmpfs | 54, 67 | 1, 70 | 18, 27 |
| The same | ext4 on a loop device | 208 | 37 | 34, in the last step, still without its progress event |
| **Larger pulls from relays only, and the progress event** | tmpfs | 59; a second run stopped, as above | 1 | 18 |
| The same | ext4 on a loop device | 169 | 0 | 26 |

The script's default, 570 workers on 3 cores, had no report on tmpfs with either kind of larger pulls. The final version was not run on the shared disk.

On the loop device the workers ran almost as often as before. Probably their writes, which waited for the journal, kept the rates and so the pulls small.

Pulls from holders were first enlarged too. `election_collapses_slow_holder_link.py` then failed once on a loaded machine, with 31 reports and 47% payload.
Fast relays can give a worker a rate that a holder's link lacks, so holders keep their size. That cause is not proven: the
first version passed a second run, and both versions passed beside 60 busy loops on one core.

## Status 4 is a leader with 1% of a core

Without its higher priority, the leader's only connection thread is always runnable, and gets the share of one thread: 4 to 6% of the core in the
first 12 s, and 0.4 to 1.5% afterwards. Serving 424 idle workers took it 1.6%. So handshakes wait for up to 20 s, and heartbeats are more than 6 s apart.
A client cannot tell that from a paused leader, for which status 4 is promised.

Hardly any bytes moved at that time, and the workers' event loops took two thirds of the core. `strace` showed 15 to 20 wake-ups per second without
any I/O, at about 65 microseconds each. Three nested stopwatches and a check of each link had timers of their own, and tokio wakes twice for each.

**Fix.** Those timers expire together, at multiples of 500 ms.

| 700 workers on 1 core | Outputs on | Exits with 4 | Workers with a report | Longest gap, s |
|---|---|---|---|---|
| Commit d4e35c2 | Disk | 135 | 185 | 75 |
| The holder monitor | Disk | 276 | 0 | 72 |
| The same | tmpfs | 188 | 89 | 26 |
| Larger pulls from all sources, alone | tmpfs | 362, 138 | 0, 322 | 24, 26 |
| With the shared tick | tmpfs | 88, 47 | 178, 335 | 26, 26 |
| **Larger pulls from relays only** | tmpfs | 27 | 203 after 269 s | 29 |

Larger pulls gain nothing here. Each worker that stays adds load, so fewer exits come with more reports and a longer run. In the last row, 560 workers were still
running when the script gave up after 344 s, and all together had 2,506 MiB, about what the row above delivered in 235 s. That was one run, and the machine's load was not controlled.

## Open

- A worker that has started its transfer still wakes about 15 times per second while it gets nothing, and 600 of them take two thirds of a core.
  The sync, the worker's check and the pool's check each have a timer. A shared tick for them changes the state machine's times, and was not tried.
- An unanswered ping is repeated every 5 s, although the holder's kernel has queued the first. TCP keep-alive on that socket would cost
  the holder's process nothing, but proves nothing behind a tunnel. Not tried.
- The wait for the leader's handshake counts as time without a leader, so after a slow one, 6 s of silence end the registration.
  Not counting it would only be a longer limit.
- Both scripts slow down every fsync on the disk of their temporary directory, so they must run alone.
