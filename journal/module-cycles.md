# Import cycles within crates

## Problem

The graph of crates has no cycle, since Cargo refuses one. Nothing did the same for the files of a crate. A review
counted 16 cycles at d4e35c2. A script that follows `use` paths and re-exports to the defining file counted 51 at
48169c77, `xtask` included. The largest had 24 files (`cep-store/src/holder`), 20 (`xtask/src/chaos`) and
17 (`cep-store/src/worker`). The two counts come from different scripts, so their difference is not only growth.
`python/cep` had none.

## What counts as an import

| Option | Result |
|---|---|
| Every `use`, as written | Each `mod.rs` that re-exports a child is in a cycle with it, and a re-export hides a real cycle |
| Every path, resolved to the file that defines the item | **Chosen.** A re-export neither makes nor hides a cycle |
| Also method calls | Needs type inference. It would forbid any type whose `impl` blocks are in several files |

So the check has a blind spot: `Worker`, `Catalog` and the simulators' `World` have methods in several files, and those
call each other. It also ignores test code, and items that a macro defines. It reads files, not directories: `a/x.rs` may
import `b/y.rs` while `b/z.rs` imports `a/w.rs`.

The check is `xtask/tests/import_cycles`, on `syn`, and takes 1 to 2 s. `python/tests/test_import_cycles.py` uses `ast`,
and also counts imports in functions. Neither has a list of exceptions.

## Causes and fixes

| Cause | Fix | Example |
|---|---|---|
| A parent's struct holds a type whose file also has an `impl` block of the parent | The type gets a file of its own, or joins the parent if it has no methods | `worker/throttling.rs`, `catalog/chain_table.rs` |
| A `mod.rs` or `lib.rs` both calls its children and defines what they share | The shared items move to a leaf | `cep-server/src/state.rs`, `parse/error.rs` |
| A constant or function is in the file of its first user | It moves to the file of its topic | `holder/file_names.rs`, `holder/free_space.rs` |
| A type's `run` method starts the tasks that use the type | The method moves above them | `raft/life_cycle.rs` |
| Types contain each other | Their definitions share a file, and their methods stay | `cep-agent/src/host.rs`; `Update` and `EarlierOutput` beside `WorkerStore` |

The last row makes no design better: it only puts the recursion in one place. One cycle needed a change of a signature:
`cep completions` now gets the `clap::Command` as an argument. The cost of all fixes is that fields which were private to
a file are now visible to its directory.

## What went wrong

- A script moved the items and rewrote the imports. It moved `PriorWait` into a file in which `Instant` was tokio's and not
  that of `std`. The compiler noticed, but it need not have. A second script therefore compared, for every item, what
  each imported name and constant in it resolved to before and after the moves. It found no other case.
- The counting script missed `use super::monitor;` followed by `monitor::f()` inside `tokio::select!`. The check scans the
  tokens of macros, and found two further cycles, one of which a move had just created.

## Names

| Before | After |
|---|---|
| `Lane` | `TrafficClass` in the pool, `CallLimiter` in the server |
| `History` | `LogHistory`, `SourceHistory`; the checker keeps `History` |
| `Report` | `UnavailabilityReport`, `MoveReport`, `ModelResult`, `ReportLine`; the wire message keeps `Report` |
| `Refusal` | `FetchRefusal`, `RpcRefusal` |
| `STALL_THRESHOLD`, `PROBE_INTERVAL` | Prefixed with what stalls or is probed |
| `excused_at`, `is_contested`, consent, turn, survey, doubt | `timeout_start`, `has_diverged_peer`, approval, slot delay, scan, unconfirmed |

Consent did not become "vote", which in that code is Raft's. Short names such as `Event`, `Route` and `Outcome` still
occur in several modules, where the path tells them apart.

## Duplication

`duplicates` finds 27 pairs of identical runs in the crates and 2 in the Python package. Those in product code are
the frozen structs of old formats, signatures that a trait prescribes, patterns that list the fields of one message,
and lists of parameters. None that was read repeats logic, so none was merged.
