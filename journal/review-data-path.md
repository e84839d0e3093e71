# Review of the data path

## What broke

| Finding | Cause | Fix | Test |
|---|---|---|---|
| A Python or Rust program got a wrong output without an error, if one of its own threads had written to a large file of a tree, or truncated a payload by path | fanotify names only the process, so the change counted as the worker's | Only `cep get` has a write monitor. Other downloads read their payload again, and compare checksums | `change_by_the_embedding_program_is_detected` |
| `cep get` delivered a tree with wrong bytes if two of its large files were one inode, as after a deduplication of an interrupted download | The worker's write to one name changed the other, and the link was older than the monitor | A file with several links has no monitor | `large_files_that_share_an_inode_are_not_delivered` |

For the first, `FAN_REPORT_TID` needs `CAP_SYS_ADMIN`. Keeping each file open would reveal another thread's `close`, but not its `truncate`.
