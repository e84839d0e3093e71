# clients-5, clients-6, clients-7: fsspec's caches returned old, absent or truncated files

**Found by** a tester (a model).

**How it showed.** `simplecache::` with `compression` kept a superseded `NAME@latest`. Under threads, zarr-python 2 read half of the chunks through `blockcache::` as NaN.
With fsspec 2025.3, concurrent reads or a full disk gave truncated files of up to 4 MiB.

**Cause.** That path of `simplecache::` calls neither method that refuses the alias. Saving the block cache's metadata dropped the entries of other threads, and
zarr took the resulting `KeyError` for an absent chunk. `get_file` wrote small files in place, and those caches take any existing file for complete.

**Fix.** The lookup in `simplecache::` refuses the alias. A lock covers the metadata of caches above cep, and the creation of their sparse files. Small files are renamed into place.

**Tests.** `simplecache_keeps_superseded_latest.py` and `test_caches.py`.
