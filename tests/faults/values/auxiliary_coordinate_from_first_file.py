"""`read_dataset` labels the data of every file with the first file's auxiliary coordinate.

Trigger 1: three forecasts with a scalar `time` and `valid_time(step)`, read with
`concat_dim="time"` and `sel={"time": "2000-01-03"}`.
Trigger 2: one file per variable, with the coordinate `station_id(station)` in opposite orders.
Expected: the coordinate of the file that has the data, or ValueError. xarray's `open_mfdataset`
returns the former for trigger 1, and raises MergeError for trigger 2.
Failure: the forecast of day 3 has `valid_time` on day 1, and stations 7 and 9 have each
other's temperature. There is no error. docs/python.md describes this for grids such as `nav_lat`.
Control: the same reads are correct if the glob matches only the file that has the data.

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


def write_files(source_directory):
    import numpy
    import xarray

    source_directory.mkdir()
    for day in (1, 2, 3):
        start_time = numpy.datetime64(f"2000-01-0{day}", "ns")
        valid_times = start_time + numpy.array([0, 6], "timedelta64[h]")
        coordinates = {"step": [0, 6], "time": start_time, "valid_time": ("step", valid_times)}
        dataset = xarray.Dataset({"temperature": ("step", [day, day])}, coordinates)
        dataset.to_netcdf(source_directory / f"forecast-{day}.nc", engine="h5netcdf")
    for name, station_ids in (("rain", [7, 8, 9]), ("temperature", [9, 8, 7])):
        variable = "station", station_ids
        dataset = xarray.Dataset({name: variable}, {"station_id": variable})
        dataset.to_netcdf(source_directory / f"stations-{name}.nc", engine="h5netcdf")


def read_forecast(pattern):
    """Return the days of `valid_time`, and the temperatures, which were written equal to them."""
    import cep

    url = f"cep://weather@v1/forecast-{pattern}.nc"
    result = cep.read_dataset(url, concat_dim="time", sel={"time": "2000-01-03"})
    return result.valid_time.dt.day.values.tolist(), result.temperature.values.tolist()


def read_stations(pattern):
    """Return `station_id`, and the temperatures, which were written equal to it."""
    import cep

    result = cep.read_dataset(f"cep://weather@v1/stations-{pattern}.nc", "temperature")
    return result.station_id.values.tolist(), result.temperature.values.tolist()


def detect_bug():
    import cep

    has_bug = False
    with start_cluster(1) as directory:
        write_files(directory / "source")
        publish_version(directory, "weather@v1", directory / "source")
        for read_labels, control_pattern in ((read_forecast, "3"), (read_stations, "temperature")):
            actual, expected = read_labels(control_pattern)
            assert actual == expected, f"the control returned {actual}; expected {expected}"
            try:
                actual, expected = read_labels("*")
            except cep.InvalidRequestError as error:
                print(f"{read_labels.__name__} was refused: {error}")
                continue
            print(f"{read_labels.__name__}: expected coordinate {expected}, actual {actual}")
            has_bug |= actual != expected
    return has_bug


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
