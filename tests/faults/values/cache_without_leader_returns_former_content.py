"""After a restore has given a name other content, a cache of fsspec returns the former one while no leader answers.

Expected: the new content or an error. A cache must also work without a cluster, so this is open. CONTROL=1 pauses no scheduler.
"""

import signal

import cep
import fsspec
from harness.access import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def read_through_cache(cluster):
    filesystem = fsspec.filesystem("cep", config=cluster.config, skip_instance_cache=True)
    cache_directory = str(cluster.directory / "cache")
    return fsspec.filesystem("simplecache", fs=filesystem, cache_storage=cache_directory, skip_instance_cache=True).cat("run@v1/a")


def find_violations():
    cluster = start_cluster("holder")
    cluster.create_backups("backup")
    cluster.publish_tree("run@v1", {"a": b"old", "b": b"old"}, "holder")
    assert read_through_cache(cluster) == b"old"
    cluster.restore_cluster("backup", "holder")
    cluster.publish_tree("run@v1", {"a": b"new", "b": b"new"}, "holder")
    for name in [] if IS_CONTROL else cluster.schedulers:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    try:
        if (content := read_through_cache(cluster)) != b"new":
            yield f"the cache returns {content!r}"
    except cep.CepError:
        pass


run_reproduction(find_violations)
