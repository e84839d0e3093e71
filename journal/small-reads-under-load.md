# Small reads beside the main job

## Problem

With 128,000 tasks on 500 machines, a `cep get` of 64 KiB took 10 s at p99, and 14 of 10,460 did not end within 30 s.

**Local workload.** One node on one core serves 200 streams of a file in the page cache. An agent of the same job has one large download, and a
small read starts every 0.1 s. These are real processes, without LTO, on a busy machine on which the node got half of its core.

## The queues of a small read

| Where it waited | Why | Change |
|---|---|---|
| The leader, and then the receiver's queue | The agent fetches it like a direct read, which a busy holder refuses. The bulk pulls of the same job counted toward busy, so under load **every** small read was refused and got a receiver | Only other direct reads count against a read of up to 128 KiB. The planner would put it first at the same holder anyway |
| The handshake of a second connection | Direct reads never used a bulk connection, and chose a random holder. Each step of a handshake waits for the saturated node | A direct pull takes an idle bulk connection, and a small request prefers a connected holder |
| The holder's 16 threads for reads | A holder that its cores limit has its backlog there, in the order of arrival. The fair queue of the link comes afterwards | Short reads have a queue of their own, and the two queues alternate |
| A handshake, since the agent had closed the connection | A receiver kept 64 sources, and a host of that job uses 97 holders and its relays | An agent's receiver keeps 192. **Its gain is not measured:** the local workloads have too few sources |

Three runs of 12 s each, of which the last two alternated. Each cell has the median and the slowest read, in seconds.

| Build | Runs | Reads that needed a receiver |
|---|---|---|
| 6d895e40 | 1.3, 2.9; 2.0, 5.8; 2.1, 2.7 | All 19 |
| With the first two changes, which were not measured apart | 0.42, 5.5; 0.22, 3.2; 0.22, 1.9 | 5 of 50 |
| Also with the third | 0.04, 0.09 (with a whole core); 0.07, 0.14; 0.06, 0.13 | 0 of 232 |

**Wrong guess.** I expected that reads from the page cache run on the connections' own threads, and that the queue of the 16 threads is empty. Only half of
those threads may read at a time, and the third change was the larger gain.

**Cost.** A direct pull on a bulk connection can find later bulk pulls beside it. It still passes them in the holder's queue. A holder spends up to half of a job's share on
small direct reads that it used to refuse, from fewer than 4 connections if its link is full, and otherwise fewer than 16.

**Rejected without a trial.** Pulls that a holder may not refuse would remove the protection of slow holders from many readers of the same bytes.

## What stands in the way

- A read that starts together with the host's 320 processes shares two cores with their starts. On one local host it took 1.0 to 2.7 s, and the median read 0.04 to 0.4 s.
- A read still waits for three answers of the leader: its records, its acknowledgement and its outcome.
- A holder that is silent for 1.2 s, as during a slow first packet, sends the read to a receiver of its own. So does a busy one, for requests of 128 KiB to 1 MiB.

## Tests

`only_optional_pulls_make_the_server_busy_for_a_small_read`, `direct_pull_takes_an_idle_bulk_connection`, `short_reads_alternate_with_the_queued_calls` and
`agent_keeps_more_idle_sources_than_another_receiver`.
