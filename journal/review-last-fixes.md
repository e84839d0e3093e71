# Review of seven late fixes

The fixes are: late changes of `--update`, the marker of repair copies, a mount's split reads, an agent's watch of cached bytes, unused copies of `--appendable`,
absence lists in chunks, and `NAME@latest` on a rerun. Two of them had introduced a defect.

## What broke

| Trigger | Effect | Test | Action |
|---|---|---|---|
| A node's `versions` directory is a symbolic link to a directory of another name, and a version with `--appendable` is sealed | The seal deleted all copies, including those in use. After an append, those bytes were lost | `the_seal_keeps_used_copies_if_the_versions_directory_is_a_symbolic_link` | A copy stays if any segment's file has its name. It was recognized by a `versions` component in its resolved path |
| A large `read` with `O_DIRECT` reaches lost bytes on a mount with `--page-cache` | SIGBUS in place of `EIO`, for 18 of 32 readers. With `FUSE_ASYNC_DIO` the kernel sends the requests of such a call concurrently, and the mount took them for consecutive ones | `direct_read_of_page_cache_mount_gets_signal.py` | Such requests bypass the tracking of calls, since the kernel fails the whole call |

## What held

- **`NAME@latest`**, run with and without an agent: a rerun after the removal of its version, with a whole version, a glob, one file, two files, `--update`, `--overwrite`
  and `--wait-for-version`. Each printed one summary, for the new version. Without `--update` or `--overwrite` the status is 2, and the message names both.
- **`--update`**, run: a file that the user has deleted, and an output that `cp -al` has copied, leave no `OUTPUT.kept-N`.

The following come from reading the code:

- **`--update`:** every run recovers an interrupted exchange before it discards any state. An error during the deletion keeps the rest.
- **Repair:** the marker is durable before the index, and is removed before its number is reused. A binding from `orphaned` has none, so it stays. A node that refuses a deletion records its copies again.
- **The agent:** the report of a delegated request is always pending. Status 3 needs a confirmed report, a read in Python ignores a pending one, and a completion clears it.
- **Absence lists:** the assembler's memory is bounded for each connection, and a list counts only with the revision of its node's last heartbeat.

## What remains

- If the user has replaced equal files of an output by hard links to each other, an update can keep one in `OUTPUT.kept-N` although it is unmodified: the removal of one link changes the
  other's ctime. This was reproduced. It costs space, and the warning names the directory.
- With a symbolic link as above, the copies of segments that no version uses stay until their layer is removed. Not reproduced.
- A replica puts a forwarded list into each reply that asks for it, unchunked. A list near the limit could delay the liveness replies of a worker behind a slow link. Not measured.
- Once a mount has seen an asynchronous read of an open file, a later large `read` of that descriptor gets SIGBUS in place of `EIO`. Not reproduced.
