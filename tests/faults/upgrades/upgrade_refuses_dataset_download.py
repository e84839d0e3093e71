"""The same `download_dataset` call refuses the download that e2b03d5 began or completed.

Trigger: a glob of files that each have `nav_lat`. One download of e2b03d5 is killed, and one completes.
Expected: the same call resumes the first and accepts the second.
CEP_OLD_PYTHON is an interpreter with the package of e2b03d5, and CEP_OLD_BINARY is its executable.
CONTROL=1 omits `nav_lat`.
"""

import os
import subprocess
import time
from pathlib import Path

import cep
import numpy as np
import xarray as xr
from harness import local_cluster
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

OLD_PYTHON = os.environ["CEP_OLD_PYTHON"]
OLD_BINARY = Path(os.environ["CEP_OLD_BINARY"])
PROGRAM = """import cep, sys
cep.download_dataset(sys.argv[1], "sst", output=sys.argv[2], storage_options={"download_limit": sys.argv[3]})"""


def find_violations():
    new_binary, local_cluster.BINARY = local_cluster.BINARY, OLD_BINARY
    with start_cluster() as cluster:
        directory, generator = cluster.create_directory(), np.random.default_rng(0)
        grid = {} if IS_CONTROL else {"nav_lat": (("y", "x"), generator.random((200, 200)))}
        expected = generator.random((24, 200, 200))
        for start in range(0, 24, 8):
            variables = {"sst": (("time", "y", "x"), expected[start : start + 8])}
            dataset = xr.Dataset(variables, {"time": np.arange(start, start + 8), **grid})
            dataset.to_netcdf(directory / f"ocean-{start}.nc")
        url = f"{cluster.create_version(directory)}/ocean-*.nc"
        complete, interrupted = cluster.directory / "complete.bin", cluster.directory / "interrupted.bin"
        subprocess.run([OLD_PYTHON, "-c", PROGRAM, url, complete, "1GB"], check=True)
        with subprocess.Popen([OLD_PYTHON, "-c", PROGRAM, url, interrupted, "700kB"]) as process:
            while process.poll() is None and not Path(f"{interrupted}.cep/payload").exists():
                time.sleep(0.1)
            time.sleep(4)
            process.kill()
        assert not interrupted.exists()
        cluster.stop_processes()
        local_cluster.BINARY = new_binary
        cluster.start_processes()
        assert (cep.open_output(complete).sst.values == expected).all()
        for output in (complete, interrupted):
            try:
                print(cep.download_dataset(url, "sst", output=output))
                assert (cep.open_output(output).sst.values == expected).all()
            except cep.InvalidRequestError as error:
                yield f"{output.name}: {error}"


run_reproduction(find_violations)
