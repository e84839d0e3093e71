"""After a restore, a pickled filesystem reads the new content of a name, and a cache of fsspec returns the former one.

Trigger: a restore of the schedulers loses run@v1, which is then published with other content. Each read has a new process.
Expected: a pickle gives the former content or an error, and a new filesystem gives the new content or an error. Both work in one
process. A cache works without a leader, and after `clear_cache`. CONTROL=1 publishes the same content again.
"""

import os
import pickle
import signal
import subprocess
import sys

import cep
import fsspec
from harness.access import start_cluster
from harness.script import IS_CONTROL, run_reproduction

CACHES = ("simplecache", "filecache", "blockcache")
READER = """
import pickle, sys, cep, fsspec
from fsspec.asyn import get_loop, sync
def create_cache(protocol):
    return fsspec.filesystem(protocol, target_protocol="cep", cache_storage=f"{sys.argv[1]}/{protocol}")
def load_pickle(name):
    return pickle.load(open(f"{sys.argv[1]}/{name}.pickle", "rb"))
for expression in sys.argv[2:]:
    try:
        print(eval(expression).decode())
    except (cep.CepError, RuntimeError) as error:
        print("error" if "other content" in f"{error} {error.__cause__}" else repr(error))
"""
CACHE_READS = [f"create_cache({name!r}).open('run@v1/a').read()" for name in CACHES]
CACHE_READS += [f"create_cache({name!r}).cat('run@v1/a')" for name in CACHES[:2]]
CACHE_READS += [f"sync(get_loop(), create_cache({name!r})._cat_file, 'run@v1/a')" for name in CACHES[:2]]
PICKLE_READS = [f"load_pickle({name!r}).cat_file('run@v1/b')" for name in ("plain", "simplecache")]
PICKLE_READS += ["load_pickle('client').read('run@v1/b')", "load_pickle('dir').cat_file('b')", "load_pickle('reference').cat('b')"]
PICKLE_READS += ["load_pickle('positional').cat('b')"]


def publish_content(cluster, content, label):
    (directory := cluster.directory / label).mkdir()
    for name in "ab":
        (directory / name).write_text(content)
    cluster.publish_path("run@v1", directory, "holder")
    cluster.run_command("seal", "run@v1")


def check_reads(cluster, expressions, expected):
    command = [sys.executable, "-c", READER, cluster.directory, *expressions]
    lines = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=100).stdout.splitlines()
    for expression, actual, value in zip(expressions, lines, expected * (len(expressions) // len(expected)), strict=True):
        if actual != ("old" if IS_CONTROL else value):
            yield f"{expression} gives {actual}; expected {value}"


def save_pickle(cluster, name, value):
    (cluster.directory / f"{name}.pickle").write_bytes(pickle.dumps(value))


def find_violations():
    cluster = start_cluster("holder")
    os.environ["CEP_CONFIG"] = str(cluster.config)
    cluster.create_backups("backup")
    publish_content(cluster, "old", "first")
    save_pickle(cluster, "unbound", fsspec.filesystem("cep"))
    filesystems = {
        "plain": fsspec.filesystem("cep"),
        "simplecache": fsspec.url_to_fs("simplecache::cep://run@v1")[0],
        "dir": fsspec.filesystem("dir", path="run@v1", target_protocol="cep"),
        "reference": fsspec.filesystem("reference", fo={"b": ["cep://run@v1/b"]}, remote_protocol="cep"),
        "positional": fsspec.get_filesystem_class("reference")({"b": ["cep://run@v1/b"]}, remote_protocol="cep"),
    }
    client = cep.Client()
    assert filesystems["plain"].cat("run@v1/a") == client.read("run@v1/a") == b"old"
    for name, value in {**filesystems, "client": client}.items():
        save_pickle(cluster, name, value)
    yield from check_reads(cluster, CACHE_READS + PICKLE_READS, ["old"])
    for name in cluster.schedulers:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    yield from check_reads(cluster, CACHE_READS, ["old"])
    for name in cluster.schedulers:
        cluster.processes[name].send_signal(signal.SIGCONT)

    cluster.restore_cluster("backup", "holder")
    publish_content(cluster, "old" if IS_CONTROL else "new", "second")
    for expression in PICKLE_READS:
        yield from check_reads(cluster, [expression], ["error"])
    unbound_read = "load_pickle('unbound').cat_file('run@v1/b')"
    yield from check_reads(cluster, [unbound_read, PICKLE_READS[0], unbound_read], ["new", "error", "new"])
    yield from check_reads(cluster, CACHE_READS, ["error"])
    reads = [f"create_cache({name!r}).clear_cache() or {read}" for name, read in zip(CACHES, CACHE_READS, strict=False)]
    yield from check_reads(cluster, reads, ["new"])


run_reproduction(find_violations)
