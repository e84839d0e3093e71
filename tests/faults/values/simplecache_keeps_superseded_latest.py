"""`simplecache::cep://NAME@latest/...` with the cache's option `compression` returns a superseded version for good.

Expected: the latest version's content, or the documented error for caches. CONTROL=1 leaves out that option.
"""

import gzip

import cep
import fsspec
from harness.file_tree import write_files
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        options = {"cache_storage": str(cluster.create_directory()), **({} if IS_CONTROL else {"compression": "infer"})}
        for expected in (b"step 1", b"step 2"):
            cluster.create_version(write_files(cluster, {"table.csv.gz": gzip.compress(expected)}))
            try:
                with fsspec.open("simplecache::cep://ocean@latest/table.csv.gz", simplecache=options) as file:
                    actual = file.read()
            except cep.InvalidRequestError as error:
                print(error)
                continue
            if actual != expected:
                yield f"the read after the seal returns {actual}; expected {expected}"


run_reproduction(find_violations)
