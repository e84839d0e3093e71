# The promises, checked through every interface

## Problem

The chaos checker knows `cep get` well, but reads the mount and the gateway only with two fixed versions, and has no S3, xarray or metrics. The new features
are mostly about versions that come and go. So `tests/promises` lets every interface read versions that are open, sealed, removed and
the latest, while pairs of faults occur. A model that had written none of the product wrote it, from the manual. [Guarantees](../docs/guarantees.md) describes it.

| Option | Result |
|---|---|
| More episodes in the chaos checker | Rejected. It has so many overlapping faults that most failures have an excuse, and its clients would have to be written in Python anyway |
| Assertions in each client | Rejected. Whether a failure is allowed depends on faults and commands that the client cannot see, and the assertions themselves could not be tested |
| Records, and a pure function that checks them | Chosen. 41 doctored records each violate exactly the expected promise |
| The agent as one target of the pairs | Tried. One seed spent half of its time on the agent, and paused a node twice. Its faults now overlap with the pairs |

## Findings

| Found by | Finding | Result |
|---|---|---|
| The observers, in 7 of 8 runs | During a seal, the status and the metrics counted the new bytes as unavailable, until the holder had announced them | Fixed. They are unknown for at most 6 s. Without that limit, a holder that never announces would hide a loss |
| A mirror, with a paused agent and `cep rm` | The rerun of `NAME@latest` exited with 2 for its removed version | [Fixed](latest-version.md), with one timer less |
| `read_dataset` of a glob, with `cep rm` | `PathNotFoundError` in place of `VersionRemovedError`: `isdir` made two lookups | Fixed |
| The mount and the gateway, in 2 of 4 runs of one build | A panic in the check of holders ended them | 7335c312 had fixed it in the meantime. A crash is now a violation, and no longer an error of the check |
| Chaos: 17 s without a leader, then 13 s of a stalled disk | No `stalled` event for 30.9 s, since each wait counted by itself | Fixed for that order. Several slow disk operations before the acknowledgement still count separately |
| Chaos: a stream with a window of 256 KiB beside weak uplinks | 44 of 48 MB in 150 s, and 8 kB/s for the last 20 s | Known issue. With one relay at 150 kB/s, such a stream took 26.7 s for 18 MB, against a limit of 12 s, and 13.2 s with a window of 16 MiB. The 8 kB/s were not reproduced |
| A Python download beside two limited tasks of its host | 30 s, and it ended together with one of them | Known issue. A script gave 4.5 s, also with d4e35c2, against 0.6 s on another host and 0.2 s if the slow tasks have `--no-relay`. The check had called it silent, because it did not yet read `get_statistics` |
| The metrics of a leader, just after an isolation of 1.9 s | It counted a healthy node's bytes as unavailable, 0.14 s before it learned of its successor, to which the node had moved | Known issue. The check now skips the metrics of a scheduler for 3 s after its own fault |
| Chaos: 8 false reports, and 10 s without a line | A probe beside the run waited 12 s for `fsync`. The restarted holders logged their start only after that, and the killed worker could not exit | The machine. The reports were unconfirmed, and withdrawn 5 s later |
| Chaos: three Python reads, all through an agent | `RetryError` with the ranges, although there was a majority. In the first, a leader confirmed that loss to others during the 4 s after its report | Known issue, with [its cause](#a-lease-that-outlasts-an-idle-time) |
| Chaos: the checker could not delete a directory, `Directory not empty` | A Python download had returned 0.3 s before, and a new cluster epoch had begun 0.4 s before | Probably the transfer, which still relays, stored that epoch in its state directory. Not reproduced. Known issue |

The checks had errors too. One did not notice that it had killed a download itself. The other took a file name in a Python error for a holder, 13 times.

## A lease that outlasts an idle time

A process confirms a loss only when its own record of the holder's lease, `leased_until`, has expired. That is 20 s on the monitor's running clock, which
stops while no watch advances it. A task's monitor is idle while its agent serves it, so a lease from any earlier time keeps up to 20 s. The task then takes over
with a credit of 8 s, reports after 12 s, and waits 4.2 s for a confirmation. Its clock has run for only 16 s by then.

The first guess was the dead scheduler, which all three runs had. It plays no part: a cluster with one scheduler and one killed holder shows the error.

| The client's reads before the holder is killed | The next read | The read after that |
|---|---|---|
| All without an agent | `UnavailableError` after 22.9 s | The same at once |
| All through an agent | `UnavailableError` after 19.6 s | The same at once |
| One without, then one through an agent | `RetryError` after 24.3 s | `UnavailableError` after 12.8 s |

The unit test `lease_from_before_an_idle_time_delays_no_confirmation` differs from its passing control only in one earlier reply. None of these options was built:

| Option | Objection |
|---|---|
| Keep the lease in real time | After a pause of the process, the reply of one replica that is cut off from the holder could confirm a loss before another replica's reply renews the lease |
| Advance the clock while a delegated request waits | It omits the time of the direct read before that request, which is long if the holder is paused |
| Keep a lease that has expired in real time for at most 8 s of running time | Probably right, since two queries fit into that time. It changes the rule that prevents a false status 3, so it needs the long runs of the simulator. The present error is on the safe side |

## Runs

| Commit | Chaos: faults, violations | Every interface: runs, faults, violations |
|---|---|---|
| 48169c77 | 13,574; 1 | 8; 240; 37 |
| eac2bf7a with the first two fixes | 7,139; 10 | 6; 229; 2. Two more runs had the crash |
| bb2e8493 | 10,082; 3 | 7; 225; 1 |
| 021060e5 | 2,826; 14 | 3; 90; 0 |
| 4bb05c80, with access rules: seeds 42,001, 101 and 102 | 2,791; 0 | 2; 76; 0 |
| a907c14d: seeds 42,002, 103 and 104 | 3,092; 0 | 2; 63; 0 |

For the first four rows, the machine had up to 1,500 runnable threads on 32 cores, and only the last 5,942 faults of the chaos checker had Python clients.

The last two rows repeat the check after the last fixes. Both commits have the same `cep` binary, and differ in one error of `open_output`. Their chaos runs had Python clients,
and only the episodes `chains`, `mirror`, `repair` and `access`. The slowest report took 25.1 s. Neither met the `RetryError` above, which is not fixed. A first attempt
with seed 42,001 ended without a verdict after a minute, because the machine had run out of process IDs. The check of every interface has no access rules.

## The promises

*Both* are the two checks above, *outside* is `tests/promises`, and *scripts* means that neither check covers the promise, but the fault scripts or the tests of CI do.
The README and `docs/` of 48169c77 are the source. The promises of earlier releases that no new feature touches are checked by the chaos checker and the scripts.

| Area | Promise | Check | Result |
|---|---|---|---|
| Brief | Every byte matches the named version | Both | Held |
| | An acknowledged request survives a minority, and is answered | Both | Held. One stream exceeded the checker's 150 s, and three reads raised `RetryError` for lost bytes |
| | Exact coverage | Both | Held |
| | A report within 30 s, never faked, and no silent hang | Both | One silence of 30.9 s, fixed |
| | Durable bytes are not sent again | Both | Held |
| Agent | Its death or pause costs only time | Both | One false status 2, fixed |
| | A task reports a loss within the same 30 s | Both | Held |
| | A damaged or full cache causes no wrong byte | Chaos | Held |
| | A slow task delays no other; a revoked credential gets no cached byte; other accounts are not trusted | Scripts | |
| Mount | Every byte is verified, and no read is short before lost bytes | Both; outside also under the NetCDF library | Held |
| | A loss or a removal is `EIO`, and never `ENOENT`, within 30 s | Outside | Held |
| | A name that was absent is readable once its seal returns | Outside | Held |
| | A removed version is refused after 10 s with a leader | Outside | Held |
| | It keeps running, and serves again | Both | One crash, fixed |
| | `mmap`, `readv`, signals, revocation, the memory limit, the refusal of `NAME@latest` | Scripts | |
| Gateway | The same for ranges of HTTP and S3, with 404 and 503 or an aborted response | Outside; HTTP also chaos | Held, apart from that crash |
| | A paginated listing is complete, and never empty for an outage or a removal | Outside | Held |
| | The secret, signatures, TLS, conditional and multiple ranges | Scripts | |
| xarray | The engine with dask, `read_dataset` and `open_zarr` return the stored values, and a loss or removal is never a fill value | Outside | Held. One exception of the wrong class, fixed |
| | Selections by coordinates, saved readers, dask.distributed | Scripts | |
| `--parent` | A child has the parent's files, with those added, replaced and removed | Both | Held |
| | Its seal needs no holder of an inherited file | Outside | Held |
| | `cep rm` keeps the bytes that others use | Both | Held |
| `NAME@latest` | A read after a seal gets that version or a later one, and never mixes two | Outside; mirrors also chaos | Held |
| | A rerun keeps its version unless that was removed | Outside | Broken, fixed |
| `--update` | The output is always one whole version, and an interrupted update resumes | Both | Held |
| | It transfers only the new bytes | Chaos | Held |
| | It keeps the user's changes | Scripts | |
| `--appendable` | An append to Zarr, NetCDF-3 or another file leaves the earlier versions intact, also with `--parent` and a selection | Outside; partly chaos | Held |
| Commands | `publish`, `seal`, `rm` and `dataset set` can be killed and repeated, survive an election, and are visible once they return | Outside | Held |
| Repair | It reaches the target, and deletes no needed copy | Both | Held |
| | Suspension in an outage, free space, the share of readers, the background scrub | Scripts | |
| Status | An answer within 2 s; the checks allow 3 s | Both | Held |
| | The status and the metrics count exactly the lost bytes | Outside | Broken during seals, fixed. A deposed leader is a known issue |
| | Rates, reasons, jobs, the page | Scripts | |
