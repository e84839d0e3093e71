# Review of the tests that changed during the work on speed

A model tester that wrote none of these changes read the differences from 6d895e40 to c4b6e40b. One unit test is less strict. No fault script has a looser limit,
or another timing, workload or seed.

| Test | Change | Limit, timing, workload or seed | Verdict |
|---|---|---|---|
| `eviction_reopens_cells_only_if_a_task_needs_the_evicted_leaves` | Checks opened cells in place of a snapshot, and has one assertion more | **Timing**: the report may take 500 ms, and was due at once. The cached block is larger, and the first 100 ms of transfer are gone | As strict about the condition, **less strict about the delay**. The receiver now hurries that report only if it is low on work, which this test does not check |
| `a_fast_link_gets_more_pulls_of_the_same_size` | Follows the larger window | **Expectation**: 9 pulls at 4 MB/s, not 6 | As strict: still an exact value |
| `entry_indexes::matches_a_list_of_regions` | Also covers the bitmap | **Workload**: 150 regions and 200 steps, not 24 and 60. Same seed | Stricter |
| The test of `huge_pages.rs` | Also checks which write allocates | **Workload**: the last write is large, and still crosses the region's end | Stricter |
| `shared_node_credential_replaces_other_node.py` | Checks who has the ID, not that the second node exits | None | As strict about the takeover. It fails with 6d895e40 |
| `fsspec_mixes_contents_after_restore.py` (new since 6d895e40) | Pauses all schedulers, not one; one pickle more | A harder fault | Stricter |
| `agent_starves_task_until_stall_timeout.py` | Also fails after 30 s of silence, or 45 s without a byte | Two new limits | Stricter |
| `harness/conflicting_ranks.py` | Only the seal may refuse | None | Stricter |
| `status_counts_file_that_blocks_scrub.py` | Its FUSE node gets `--trust-volatile-storage` | That setting | As strict: otherwise the copy would never count |
| `drain_counts_earlier_replica_of_appendable.py`, `rclone_checksum_sync_skips_changed_file.py`, `harness/shared_filesystem.py` | Steps moved to the harness; an option that is off by default | None | As strict |
| `cluster/compatibility.rs` | Ports below the ephemeral range | None | As strict |
| The planner's `churn.rs`, `cluster.rs` and `main.rs` | Variants with a busy leader; the earlier cases keep their settings | None | As strict |
| Tests of extents, cell counts, settings, holdings and resolved paths | More assertions or cases | The test of extents draws one random number more | Stricter |
| Other Rust tests, and the fault simulator | New arguments and fields with neutral values | None | As strict |
| `tasks_of_agent_all_finish_last.py`, and the tests of `task_window.rs` (both new since 6d895e40) | Removed with the [window of tasks](task-order.md), and kept in its experiment | None | No test now requires an agent's downloads to finish in turn |
| `tests/faults/index.tsv` | Six rows went from `open` to `fixed`. No row of 6d895e40 went the other way, left its suite or was removed | None | Stricter |

The chaos checkers are unchanged. The link model has new optional limits of machines, and none of its tests has lost an assertion.
