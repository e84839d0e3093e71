"""Complete files per rank are refused because of an unselected diagnostic.

Trigger: `share_index=True`. Two ranks have the same 12 steps, and one of the diagnostics below.
Expected: the field. Failure: `ValueError` or `TypeError`. CONTROL=1 omits the diagnostic.
"""

import cep
import netCDF4
import numpy as np
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

STEP_COUNT = 12
DIAGNOSTICS = {
    "a sum that starts at 0": lambda step, rank: {"runoff": step * (1.37 + rank)},
    "an ISO wall clock beside a step number": lambda step, rank: {"step": step, "time_written": f"2027-01-09T12:{step:02}:0{rank}"},
    "the file's own name": lambda step, rank: {"source": f"{step}_{rank}.nc"},
    "a list of variable length": lambda step, rank: {"iceberg_ids": np.arange(2 + step + rank, dtype="i4")},
}


def write_file(path, step, rank, diagnostics):
    with netCDF4.Dataset(path, "w") as file:
        for dimension in "time", "x":
            file.createDimension(dimension, 1)
        file.createVariable("x", "i4", ("x",))[:] = rank
        file.createVariable("T", "i4", ("time", "x"))[:] = step
        for name, value in diagnostics.items():
            dtype = file.createVLType("i4", "list") if isinstance(value, np.ndarray) else type(value)
            file.createVariable(name, dtype, ("time",))[0] = value


def find_violations():
    with start_cluster() as cluster:
        for description, build_diagnostics in DIAGNOSTICS.items():
            directory = cluster.create_directory()
            for rank in range(2):
                for step in range(STEP_COUNT):
                    write_file(directory / f"{step}_{rank}.nc", step, rank, {} if IS_CONTROL else build_diagnostics(step, rank))
            try:
                result = cep.read_dataset(f"{cluster.create_version(directory)}/*.nc", "T", concat_dim="time", share_index=True)
            except (TypeError, ValueError) as error:
                yield f"{description}: {error!r}"
            else:
                assert result["T"].values.tolist() == [[step] * 2 for step in range(STEP_COUNT)]


run_reproduction(find_violations)
