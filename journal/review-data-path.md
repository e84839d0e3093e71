# Review of the data path

## What broke

| Finding | Cause | Fix | Test |
|---|---|---|---|
| A Python or Rust program got a wrong output without an error, if one of its own threads had written to a large file of a tree, or truncated a payload by path | fanotify names only the process, so the change counted as the worker's | Only `cep get` has a write monitor. Other downloads read their payload again, and compare checksums | `change_by_the_embedding_program_is_detected` |
| `cep get` delivered a tree with wrong bytes if two of its large files were one inode, as after a deduplication of an interrupted download | The worker's write to one name changed the other, and the link was older than the monitor | A file with several links has no monitor | `large_files_that_share_an_inode_are_not_delivered` |
| At the thread limit, a blocked download stalled a read of 128 MiB into memory, which then blamed its own disk | The supervisor ran no job, and the read's last step waited for a blocking thread | The supervisor runs jobs that cannot block, and a store in memory takes no blocking thread. The script fails without either change | `core/large_python_requests_survive_faults.py` |

For the first, `FAN_REPORT_TID` needs `CAP_SYS_ADMIN`. Keeping each file open would reveal another thread's `close`, but not its `truncate`.

A `fork` of the test process can pass the store's descriptor to a child, whose `close` causes the full hash. Run the tests of the monitor with
`--test-threads 1` to see them fail.

## What held

- **Tested.** A write through a mapping, a hard link or a truncation by another process; a change after a resumption; resumption after a failed
  writeback. Beside a blocked download on the executor of a Python process: a large read, one in a forked child, and the report of a loss.
- **By reading only.** An overflow of the event queue counts as a foreign event. Punching a hole needs a writable descriptor, so the `close` or the
  lease reveals it. `append_without_waiting` extends its buffer only after a complete read, and `Block::encode` truncates its payload after an error.
  The journal is synced after the payload, and a rerun hashes each record's bytes from the disk.

## Remaining risks, not reproduced

- A read of 32 to 128 MiB verifies on tokio's blocking threads. At the thread limit, it would wait if a download's `fsync` blocked the last of them.
  Two runs with 32 and 100 MiB completed.
- Threads that call `Executor::get_shared` for the first time at once can each start an executor, whose threads then stay.
- A write of just under 50 ms never counts as blocked, so on few cores a slow disk slows the other large requests of its process.
- A tree opens a file anew for its `fsync`, which misses a writeback error that another program's `fsync` has taken. The former hash found that only if
  the pages had been evicted.
