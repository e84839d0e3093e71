# Review of versions with a parent

**Method.** A random driver compared a real cluster with a model of each version's files. It published children of any sealed version, left some
open, removed versions in any order, and killed nodes and the scheduler. It removed versions during downloads, drains, replications and scrubs, with
`cep dataset set` on and off. It read trees, packed strided outputs, streams with `--skip-bytes`, updates, `cep verify` and the mount, with and without
an agent. Four seeds of 100 s each passed, three of them only after the first fix below, and left no file on a node after the last removal.

## What broke

| Trigger | Effect | Fix | Test in `chains.rs` |
|---|---|---|---|
| `cep rm` releases segments that a running drain or scrub has listed | The nodes drop them. The drain reported them as lost and exited with 3, and the scrub as damaged | A job with findings lists its segments again, and drops those that are gone. It keeps the reports about the others | `drain_ignores_segments_that_a_removal_releases_while_it_runs` |
| The holder of a child's inherited bytes dies | The child's row and metrics had 0 unavailable bytes | They now count all bytes of the version | `status_of_a_child_counts_the_copies_of_its_inherited_bytes` |
| `cep ls --node` with a long chain | Time in proportion to the versions times their segments | One call for 1,024 versions | The catalog's random test compares it with the sum over the layers |

The last two use `Chain::sum_segments`. Summing each version's layers would be quadratic. It measures each range between two bounds of
the maps' runs once, takes prefix sums, and sums each shared page once. With 1,000 children of 20,000 files, in one run of a debug build, `cep ls --node`
went from 1.57 to 0.03 s. `cep status` took 0.06 s after a seal, and 0.02 s afterwards.

## What held

- A restored catalog gave the segment IDs of a lost child to other content, while an agent, a mount and two lingering workers had the lost one.
  Downloads, a stream, an update and the mount returned the new content.
- A chain grew beyond 32 GiB and got larger cells while a worker of an earlier version ran. Versions before and after that, and a later branch of the root, were
  readable. Dry runs under both cell sizes named the same 16 KiB of damage.
- Python read three children of a Zarr store, each after the removal of its parent, with `read_dataset`, the xarray engine, `download_dataset` and fsspec.
- By reading only: a crash between the holes and the indexes of a release leaves the segments listed, so the node releases them again.

## What remains

- A node's cache after a restored catalog has not been tried.
- A job retries released segments for about 20 s before it lists them again, and its `total_bytes` still includes them.
- A child's `lost_ranges` and map cover only the bytes that it has published.
