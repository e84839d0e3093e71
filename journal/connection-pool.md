# One connection pool, and the choice of a holder

## Problem

Three pull clients each had their own connections and failure rules.

| Client | Left a holder after | Remembered |
|---|---|---|
| Scheduled requests | 2.5 to 6 s of silence; the kernel closed the connection after 8 s | Nothing beyond the request |
| Direct reads and caches | 1.2 s of silence | Refusals for 0.5, 5.3 and 30 s, and losses for 8 s |
| Copies | 2 + 18 s of silence, or any error | Blocked files for 60 s |

Only the first ever left a holder that was slow but not silent (bug 103). With one of two replicas at 1 Mbit/s, each read of
4 MiB took 17.6 s, and a copy of 16 MiB took 141 s. Each request had up to 64 connections, so 32 streams exhausted 1,024
descriptors (C6). `TCP_USER_TIMEOUT` closed connections that were only slow, and the reconnections filled the link.

## The pool

One lock guards the table of connections, the monitor and the meters. A pull takes it four times: to be queued, sent, answered and
reported as verified. Encoding, decryption, verification and every handler run outside it.

| Decision | Reason | Rejected |
|---|---|---|
| A response goes to its reader's handler on the receiving thread | No change of thread, and no reader can block the connection: its own window bounds what waits for its disk | A bounded channel per reader. A full one would stop the connection for all |
| The pool has only weak references to handlers | A reader that ends frees its store at once, although its pulls may never be answered | A handle per pull, which costs a lock for each response |
| Direct reads have their own connection | A 4 kB read would wait behind megabytes in the socket, and behind the server's 8 MiB per connection | Priorities, which act only before the socket |
| A further connection for every 128 unanswered pulls | Relays defer pulls by rank. A queue in the pool could put a lower rank behind them, and so close a cycle of waits | That queue |
| A node's files and its cache or stages have separate connections | Each connection is evidence about one thing. The former code told them apart per pull | |
| Clients of one process with equal configurations share a pool | Otherwise each fsspec instance and each dataset reader learns of a loss by itself | A pool per `Client` |

The last had a cost that we had not expected. A test with 200 clients in 10 processes no longer made its holder busy, since a holder counts
connections. Its readers now have a credential each.

A second connection was first opened only for pulls of 1 MiB, as before. Reading the code again showed that 32 requests on one
connection never get fast enough for such pulls, so the outstanding bytes of the connection now decide. The machine was too noisy to measure that change.

### Dead connections without a timeout

After 30 s of a partition, the next retransmission is over 20 s away. A connection is *stalled* after 5 s without a byte. The monitor's
requests, and a new reader that finds no other reader on it, then open one more. Only the oldest and the newest stay. When any connection
of the source delivers payload, those that have been silent for 5 s are closed, and their requests are sent again. In
`dead_connection_blocks_returned_holder.py`, a read succeeded 0.6 s after the return, and 0.7 s without a leader, with at most 6 sockets.

Idle connections used to last 1 s for requests, because a dead one looks intact. They now last 60 s, and a request that fails
on one before any reply is repeated once.

`TCP_INFO` replaces the kernel's timeout as the sign of a lost path. The age of the last acknowledgement alone is wrong: on a connection
that was idle, it is old at the moment of the next send. The kernel must also be retransmitting. Its count of received bytes shows a slow response
that has not reached `SO_RCVLOWAT`. `tcpi_last_data_recv` was rejected on paper, because it also counts segments behind a gap, and so hides a path that drops large packets.

Connections to schedulers keep the timeout. They are no evidence, a new one is cheap, and a heartbeat must not wait for a backoff.

## The choice of a holder

| Option | Result |
|---|---|
| Estimate each holder's rate, and take the best | Rejected on paper. Rates from different times and loads do not compare, a slow link of the reader makes all holders look slow, and readers would stop agreeing on one replica per chunk, which the caches need |
| Repeat every late pull at another holder | Rejected on paper: it doubles the traffic exactly when the reader's link is the limit |
| Repeat one late pull, and compare the bytes of both holders during that repetition | Kept. Both share the reader's link, so only a difference between the holders shows |

The seeded model in `cep-core/src/source_choice/tests.rs` found two faults in the first version.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 114 | 32 of 70 s lost, with holders of 0.6, 0.9 and 100 MB/s | The comparison always went to the next holder in order, and neither slow one was 4 times slower than the other | It goes to the holder that was selected longest ago |
| 65 | 36% of repeated bytes on a slow link of the reader | The repeated pull became late too, and was repeated in turn | A third attempt starts only if the others deliver nothing |

With both, 200 seeds repeat under 15% of their bytes on links of 0.2 to 5 MB/s, and lose under 10 of 70 s to up to three faulty holders.

The monitor's "failing" ends only with a verified block, and nothing tests a holder whose bytes have another replica. Using it alone would have
excluded a restarted holder forever. It therefore gets one ordinary pull per 30 s.

A holder that is less than 4 times slower keeps its share, and so does one that answers each pull within 0.2 s.

| Real processes, one replica at 1 Mbit/s | Before | After |
|---|---|---|
| Four reads of 4 MiB | 17.5 to 17.6 s each | 0.43, 0.01, 0.02 and 0.01 s |
| A copy of 16 MiB | 141 s | 1.0 s |

A pull names its node, so that another node at that address is no evidence for it. The chaos checker showed the cost for streams, and direct reads
had it too: without a leader, they failed at a node that had lost its identity and published the same bytes again. The refusal now names the node that answers,
and a direct read tries that one. Omitting the name would have renewed the lease of the lost node.

Copies first kept their rule that any error ends a source. `interrupted_drain_exhausts_target.py` then passed by luck: the restart fell
into a pause of the rate limit. A copy now waits for a failed source as a request does, until the time of a report or the end of its lease.
A publication does not, because its caller waits and a rerun is cheap.

## Cost

Release builds against d4e35c2, alternating, on loopback and tmpfs. Other work kept the load average of the 32 cores between 20 and 2,400, so single
runs differ by a factor of 2 in time and by 20% in CPU time. The table has the client's CPU time, as ratios of the medians of 5 to 9 runs. The new build
also has other changes.

| Case | First series | Second series |
|---|---|---|
| `time_reads` | 1.01 | 1.03 |
| `time_stream`, 512 MiB | 0.92 | 1.02 |
| `cep get`, 512 MiB | 1.02 | 1.03 |
| `cep get` at 10 MB/s | 1.00 | 1.07 |
| 32 concurrent streams of 32 MiB from one node | 1.09 | 1.05 |
| 30,000 reads of 4 KiB, client on one core | 0.98 | 0.97 |
| The same on all cores | 1.26 | |

The median time of a read of 4 KiB was 1.0 and 1.09 times the old on one core, and 1.2 to 1.4 times on all cores. It never was lower, so a cost
of some tens of microseconds is likely. We guessed a further wake-up from the timer of each fetch, but the counts of system calls and context switches
are nearly equal, and the profile is flat. What remains is more locks, allocations and cache lines that move between the caller's thread and the connection's.
This needs an idle machine. The rate of copies was not compared.
