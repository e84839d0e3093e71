"""A loss in the last month fails reads of the first, if the ranks have an unselected diagnostic.

Trigger: each file has its rank's maximum. The holder of the last month dies after the dataset is opened.
Expected: `read` returns the first month, and `iter_blocks` yields every block before the loss.
CONTROL=1 gives all ranks the same maximum.
"""

import signal

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

MONTH_COUNT = 4


def find_violations():
    with start_cluster(node_count=2) as cluster:
        directories = [cluster.create_directory() for _ in range(2)]
        for rank in range(2):
            for month in range(MONTH_COUNT):
                variables = {
                    "T": (("Time", "x"), np.full((1, 2), month)),
                    "Times": ("Time", np.array([f"2020-0{month + 1}-01_00:00:00"], "S")),
                    "max_speed": ("Time", [month + (0 if IS_CONTROL else rank / 7)]),
                }
                path = directories[month == MONTH_COUNT - 1] / f"{month}_{rank}.nc"
                xr.Dataset(variables, {"x": [2 * rank, 2 * rank + 1]}).to_netcdf(path)
        for node_index, directory in enumerate(directories):
            cluster.publish_path("ocean@v1", directory, node_index)
        cluster.run_command("seal", "ocean@v1")
        with cep.DatasetReader("ocean@v1/*.nc", concat_dim="Time") as reader:
            cluster.send_signal("node-1", signal.SIGKILL)
            try:
                assert reader.read("T", isel={"Time": 0})["T"].values.tolist() == [0] * 4
            except cep.UnavailableError as error:
                yield f"the read of month 0 raised: {error}"
            block_count = 0
            try:
                for _ in reader.iter_blocks("T", "Time", 1):
                    block_count += 1
            except cep.UnavailableError:
                pass
            if block_count < MONTH_COUNT - 1:
                yield f"iter_blocks yielded {block_count} blocks before the loss; expected {MONTH_COUNT - 1}"


run_reproduction(find_violations)
