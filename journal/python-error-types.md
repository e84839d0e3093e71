# One type for each Python error, and no error that reads as absence

**Problem.** zarr-python 2 swallows every `OSError`, so the filesystem replaced its errors by a plain `RuntimeError` whenever that
library was in `sys.modules`. `except CepError` then stopped working after an unrelated import, and `.ranges` was gone.

| Option | Verdict |
|---|---|
| `CepError` is never an `OSError` | Safest, but breaks the documented `except OSError` for everybody |
| Convert only if a frame of zarr 2 is on the stack | Fails for references and asynchronous caches, which read on another thread |
| Raise a subclass with or without `OSError`, by `sys.modules` | `except OSError` would still depend on an import |
| Choose the base class once, by the installed zarr | Chosen at first, since it removed the conversion from 10 call sites. The review added the third option to it: see `review-python.md` |

The choice uses `find_spec`, so the `cep` command imports neither zarr nor `importlib.metadata`. It misses a zarr 2 that is added
to `sys.path` after `import cep`.

**Sweep.** `test_failures_in_readers.py` fails each call of the binding in turn, once or from then on, behind seven layers of fsspec and
under Zarr, h5netcdf and dask. The result must be the error or the right values. With the base class forced to `OSError`, 5 of its
7 Zarr cases fail under zarr 2.18.7.

Mappers and references with `on_error="omit"` dropped an unavailable key unless zarr 2 was imported, so both are patched now. The
patches cannot be avoided: those methods ignore exceptions of any type. An upper bound on fsspec was rejected, since it would block
each monthly release for all users. The sweep runs with the oldest and the newest fsspec instead.

**Wrong guess.** I first looked for a cache's target in `__dict__`. The caches forward even that attribute to their target, and the
sweep reported `key in mapper` as False.

**Ranges of `RetryError`.** A new variant of Rust's `ClientError` would have taken these errors out of existing loops that retry
`Failed` of kind `Retry`. The error therefore carries a `LossReport` as typed details, which is also what a warning logs. The first
version listed nothing for a direct read that no leader had ever acknowledged, since only a scheduled request makes reports. Such a read now lists its
bytes in the segments whose holders are all failing. That includes blocks of such a segment that arrived before the failure.

## Later: no dependence on imports, and no patch at import

The filesystem's conversion still depended on `sys.modules`. It now depends on the installed zarr alone, so a program sees one type from
start to end. The client and the dataset functions keep `OSError` there. Only a zarr 2 that appears after `import cep` is still found by
its import, since the alternative is fill values.

No patched method could go: each ignores exceptions of any type, and fsspec has no hook by which a target learns of the layer above it.
They are now applied when a program creates a filesystem. `read_dataset`, `DatasetReader` and the xarray engine use the same cached
instance without them. A subclass for those callers was rejected, since fsspec would give it a second instance cache and so a second client.
