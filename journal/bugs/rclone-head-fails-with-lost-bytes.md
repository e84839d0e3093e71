# The hash for rclone made its `HEAD` fail, and rclone then skipped or destroyed files

**Found by** a tester (a model) of the [fix for `rclone --checksum`](154-gateway-errors.md#rclone---checksum), with rclone 1.60 and a dead holder of half of a file.

| Command | What happened | Why |
|---|---|---|
| `copy FILE`, `cat FILE` | Status 0 and no data, also for reachable bytes | rclone takes any failure of its first `HEAD` for a directory, and the listing of `FILE/` was empty |
| `sync` of an unchanged copy | The copy was deleted | rclone takes the current time for the file's, overwrites the copy, and deletes it when the response is reset |
| `lsl` | Status 0 and the current time | The same |

**Cause.** The `HEAD` had needed only metadata. It now read the file, so it failed with lost bytes, and could exceed rclone's timeout.

**Fix.** A `HEAD` whose bytes are unavailable succeeds without a hash, and the gateway logs that. A listing by rclone of a file as a directory is an error,
which covers a timeout and any other failure of the `HEAD`.

| Option for lost bytes | Why not |
|---|---|
| Keep the 503, and refuse the following `GET` before its first byte | Not built. `lsl` stays wrong, and rclone 1.60 truncates a large copy before its first `GET` |
| Wait, as for GDAL | Not built. A `sync` that needs no byte hangs, and ends as above after rclone's timeouts |
| A hash that matches nothing | Not built. `md5sum` would print an invented value, and `sync --checksum` would destroy the copy |

**What remains.** The requests for existence, time and hash are identical, so one answer must serve all three.

- During the outage `--checksum` compares only the length of that file, as it did for all files before (`rclone_checksum_sync_skips_lost_file.py`). The `HEAD` also waits until the read fails.
- Each `HEAD` reads the file. For 600 MiB and `--memory 128MiB`, the holder sent 601 MiB for `lsl`, `ls FILE` and `cat --count 10 FILE`, and 1,202 MiB for `copy FILE`
  (`rclone_reads_whole_file_for_its_time.py`). The documented `--use-server-modtime` did not help a command that names a file, so the manual now recommends `--user-agent`.

**Tests.** `rclone_takes_lost_file_for_empty_directory.py`, `rclone_sync_deletes_copy_during_outage.py`.
