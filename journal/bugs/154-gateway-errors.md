# 132, 154 to 158, 196: the gateway made programs skip, delete or invent data

**Found by** testers (models), most of them by recreating public reports against other tools.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 154 | `numpy.loadtxt` returned a part of the rows | An aborted response ended with FIN | The socket has a linger time of 0 until it ends cleanly. Setting that only at a failure would miss a killed gateway | `aborted_response_truncates_numpy_table.py`, `test_the_end_of_the_gateway_resets_a_response` |
| 155 | GDAL read a 503 as fill values | It takes a file without a first byte for absent | Its requests wait, and are logged | `gdal_reads_lost_zarr_chunk_as_fill_values.py` |
| 156 | `rclone sync` deleted files | `./NAME` gave 404 | Dot segments are resolved | `rclone_http_sync_deletes_files_with_colons.py` |
| 157 | A listing ended early, or was empty | Only a prefix with a slash looked its version up, and absence gave no keys | The prefix and the previous page must name readable versions | `s3_listing_of_removed_version_ends_as_complete.py`, `test_a_listing_of_an_unsealed_or_removed_version_fails` |
| 158 | `cp -u` skipped later versions | The time came from the digest | It is the time of the seal, made to increase | `later_version_has_earlier_modification_time.py` |
| 132 | The secret was in command lines and in NetCDF `history` | The URL had it | The URL has a token for one user | `test_the_url_is_useless_to_another_user` |
| 196 | "Too many open files" | Clients could take every descriptor | They get half | `gateway_connections_use_descriptors_of_holders.py` |
| J10 | A day's key signed for any day | The scope's date was not compared | It is | `a_presigned_url_is_valid_only_unchanged_and_until_it_expires` |

## GDAL

The tester's mock showed that neither a status nor an abort makes GDAL fail before the first byte. One invented byte would, but the gateway never sends one.
Waiting for every client would end the documented 503, so only GDAL waits. Release 3.6 sends no `User-Agent`, like the NetCDF library, so such a request waits
unless the name has an extension of NetCDF or HDF5. The first fix waited only for names like a chunk's, and a tester then got zeros for the lost rows of an ENVI
file (`gdal_reads_lost_rows_through_gateway_as_zeros.py`). A wrong guess now costs a wait, and no value. The tester's script ran until GDAL ended, which it now does only when the holder returns. Its replacement ends the outage, compares the
values, and requires the report within 30 s.

## Modification times

| Option | Result |
|---|---|
| The time of the seal | Two seals in one second have one time, so `rsync` skips a changed file of equal length. That was worse than the bug |
| The log index, in seconds from 2000 | It repeats after a restore, and `cp -u` without `-p` compares with the present |
| The leader raises the seal's own time | `cep ls` would show the future, and two concurrent seals would race |
| A separate time that the log raises above all earlier ones | Chosen. It runs ahead of the clock while the cluster seals more than once per second |

Entries of format 5 do not fill that table, so its content does not depend on where a replica's old snapshot ends. Their versions use the time of the seal.

## The secret

`ncks` and `cdo` take their input only as an argument, so any URL is public on the host. Moving the secret to a `.netrc` would have needed a file for each
library. The gateway instead asks the kernel for the owner of the client's socket, and the URL has a token that is valid only for its own user.

## `rclone --checksum`

rclone compares MD5 hashes, and only lengths if a server has none. cep stores none, and cannot derive one from its own hashes. rclone reads an MD5 from the
reply to the same `HEAD` with which it asks for the time.

| Option | Result |
|---|---|
| An entity tag in listings that only looks like an MD5 | Not built. Each sync would copy everything, and `rclone check` and `md5sum` would give wrong answers |
| A hash only for small files | Not built. Large files would still be skipped |
| Read the file for each `HEAD` of rclone | Chosen. The hash is cached, and a repeated request continues an unfinished one, so rclone's timeout loses no work |

The cost, for 305 files with 257 MiB and a new gateway for each command, in single runs on a loaded machine with a development build:

| Command | Before | After |
|---|---|---|
| `lsl` | 0.6 s, 1 MiB | 4.1 s, 257 MiB |
| `cat --count 10` of a file of 64 MiB | 0.3 s, 0 MiB | 0.9 s, 64 MiB |
| `sync` of an unchanged copy | 0.5 s, 1 MiB | 2.6 s, 258 MiB |
| `lsl` or that `sync` with `--use-server-modtime` | 0.2 to 0.4 s, 0 MiB | 0.2 to 0.3 s, 0 MiB |
| The first `sync`, and that of the next version | 2.1 to 2.8 s, 258 MiB | 1.6 to 2.2 s, 258 MiB |

The test is `rclone_checksum_sync_skips_changed_file.py`.

## Open: GDAL before 3.7 with a NetCDF file

Its requests equal those of the NetCDF library, which must get an error. After that error, GDAL 3.6 hangs, also when the holder has returned (late-3, found by a
tester). Probably its driver never resolves a fault of its `userfaultfd` mapping. `gdal_hangs_on_netcdf_after_outage.py` is expected to fail.
