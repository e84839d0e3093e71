"""`read_dataset(concat_dim="member")` returns another member's values if time axes differ.

Trigger: three files whose values are their member index, with 4, 3 and 4 time steps. The read
selects `member=1` and the first 3 time steps, which every file has.
Expected: [1, 1, 1], because `concat_dim` places files in the order of their names.
Failure: [2, 2, 2] without an error. `member` has length 2 instead of 3.
Control: with 4 time steps in every file, the result is [1, 1, 1].

Exit status: 1 if the bug shows, 0 if it does not, 2 on a harness error or a failed control.
Environment: CEP_BINARY is the cep binary; CEP_PYTHON is an interpreter with cep[xarray].
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path


def run_cep(*arguments, check=True):
    command = [os.environ["CEP_BINARY"], *map(str, arguments)]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, timeout=120)
    if check and result.returncode:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr[-300:]}")
    return result


@contextlib.contextmanager
def start_cluster(node_count):
    """Yield a temporary directory whose subdirectory `cluster` has a loopback cluster."""
    with tempfile.TemporaryDirectory(prefix="cep-report-") as name:
        cluster_directory = Path(name, "cluster")
        os.environ["CEP_CONFIG"] = str(cluster_directory / "cluster.toml")
        try:
            run_cep("cluster", "up", cluster_directory, "--schedulers", 1, "--nodes", node_count)
            yield Path(name)
        finally:
            run_cep("cluster", "down", cluster_directory, check=False)


def publish_version(directory, version, source_path):
    run_cep("publish", version, source_path, "--node", directory / "cluster" / "node-0")
    run_cep("seal", version)


def read_second_member(directory, name, step_counts):
    import cep
    import xarray

    source_directory = directory / name
    source_directory.mkdir()
    for index, step_count in enumerate(step_counts):
        variables = {"temperature": ("time", [float(index)] * step_count)}
        dataset = xarray.Dataset(variables, {"time": range(step_count)})
        dataset.to_netcdf(source_directory / f"member-{index}.nc", engine="h5netcdf")
    publish_version(directory, f"{name}@v1", source_directory)
    selection = {"member": 1, "time": slice(0, 3)}
    result = cep.read_dataset(f"cep://{name}@v1/member-*.nc", concat_dim="member", isel=selection)
    return result.temperature.values.tolist()


def detect_bug():
    import cep

    expected = [1.0] * 3
    with start_cluster(1) as directory:
        control = read_second_member(directory, "control", [4, 4, 4])
        assert control == expected, f"the control returned {control}; expected {expected}"
        try:
            actual = read_second_member(directory, "trigger", [4, 3, 4])
        except cep.InvalidRequestError as error:
            print(f"the read was refused, although a file has each selected element: {error}")
            return True
    print(f"member=1: expected {expected}, actual {actual}")
    return actual != expected


if __name__ == "__main__":
    try:
        if "--in-cep-python" not in sys.argv:
            interpreter = os.environ["CEP_PYTHON"]
            os.execvp(interpreter, [interpreter, "-W", "ignore", __file__, "--in-cep-python"])
        exit_status = int(detect_bug())
    except Exception:
        traceback.print_exc()
        exit_status = 2
    sys.exit(exit_status)
