# Identity and values in the Python client

Bugs 133 and 139 to 143 had two causes. A name stood for its content, and the first file stood for the others.

## What is bound to the digest

| Option | Result |
|---|---|
| Pass the expected digest with each read | Not built. zarr reads chunks by path through fsspec, where nothing can carry it, so the second script of 133 would still fail |
| Bind each name at the client's first lookup | Chosen. The mount already does so, and every lookup, stream and download passes that one check |

The price is that a process cannot read the new content of a name that it has used, until it restarts. That needs a restore that has lost the version.

Binding alone leaves cached absences, which never reach the leader. The watcher of removals now also asks for each version in a new epoch, and forgets the
version on any definite error.

A forked process has a new client, while its datasets have open files, which are not checked again. The new client therefore copies the bindings. It cannot
wait for their lock, whose owner may not exist after the fork, so a fork during the few instructions of a lookup's check inherits none.

A pickled file or dataset carries its digest. A pickled filesystem and fsspec's caches [got theirs later](bugs/fsspec-mixes-contents-after-restore.md).

## Dask names

| Option | Result |
|---|---|
| The existing subclass of `Variable`, for all URLs | The subclass stays in a dataset without chunks, and `assert_identical` of two variables compares their types |
| A token in xarray's `_get_mtime`, passed through a context variable | An open without chunks leaves the token for the next open of the same URL with another engine |
| Wrap xarray's `_chunk_ds`, which gets the dataset | Chosen. Equal selections of equal digests keep equal names |

The first two were rejected by reading xarray's code. All three depend on private parts of xarray, so a test covers the names.

## Types that depend on values

Declaring all strings of a series as `object` would need no read, but the result would differ from xarray's. They are decoded for each file instead, which
opens each file with h5py. Times in nanoseconds are exempt: they have one type, or a read raises.

## Selections with two meanings

| Case | Rule | What remains |
|---|---|---|
| Column numbers in `degrees_east` | A slice that would wrap is refused if the values are the integers from 0 or 1, and fewer than 360 | 360 to 365 of them are byte for byte a global grid of 1 degree |
| An undeclared fill value | A slice of a curvilinear position is refused if its result depends on an integer that fills a block of 2 x 2 points | An isolated value is byte for byte a position. xarray selects it too |
| A counter as the coordinate of `concat_dim` | Values from 0 or 1 in steps of 1 confirm an index only if attributes and small variables agree | Files that record their step nowhere are byte for byte those of one step |
| Months in a glob | English months, seasons and weekdays are refused with `concat_dim`, unless a date precedes them | Other words sort as text, as in xarray |
| A value outside the valid range | It is never dropped. A slice of an unsorted coordinate that matches the only such value is refused | |

Refusing every slice that matches a block of fill values would refuse most slices across the equator in NEMO's output. So both results are computed, and
only a difference is refused.
