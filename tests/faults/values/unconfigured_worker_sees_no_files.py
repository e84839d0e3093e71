"""An unpickled filesystem without a configuration reports that existing files are absent.

Trigger: a filesystem is unpickled in a process that can read neither its configuration nor a
`CEP_CONFIG`, such as a dask worker on another host.
Expected: the `InvalidRequestError` "this process has no configuration", which `cat_file` raises.
Failure: `exists` returns False, and `glob` and `find` return [], so a task silently processes no file.
CONTROL=1 sets `CEP_CONFIG` in that process.
"""

import os
import pickle
import shutil
import subprocess
import sys

import fsspec
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

CALLS = ["exists('ocean@v1/a.nc')", "glob('ocean@v1/*.nc')", "find('ocean@v1')"]


def find_violations():
    with start_cluster() as cluster:
        (path := cluster.create_directory() / "a.nc").write_bytes(b"content")
        cluster.create_version(path)
        config = shutil.copy(cluster.config, cluster.directory / "reader.toml")
        pickled = pickle.dumps(fsspec.filesystem("cep", config=config))
        os.unlink(config)
        if not IS_CONTROL:
            del os.environ["CEP_CONFIG"]
        for call in CALLS:
            program = f"import pickle, sys; print(pickle.load(sys.stdin.buffer).{call})"
            result = subprocess.run([sys.executable, "-c", program], input=pickled, capture_output=True)
            assert result.returncode == 0 or (b"CEP_CONFIG" in result.stderr and not IS_CONTROL), result.stderr
            if (output := result.stdout.decode().strip()) in ("False", "[]"):
                yield f"{call} returns {output}"


run_reproduction(find_violations)
