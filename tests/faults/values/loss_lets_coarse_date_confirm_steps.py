"""After the loss of unselected files, a month tells the remaining indexes apart by chance, and two days are mixed.

Trigger: the ranks have different days at index 1, and a text with the month. The holder of the later days of February
dies after the dataset is opened. CONTROL=1 keeps it running.
Expected: `ValueError` or `UnavailableError`.
"""

import signal

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster(node_count=2) as cluster:
        directories = [cluster.create_directory() for _ in range(2)]
        for rank, days in enumerate([[30, 31, 33, 34], [30, 32, 33, 34]]):
            for index, day in enumerate(days):
                date = str(np.datetime64("2020-01-01") + day)
                variables = {
                    "T": (("Time", "x"), np.full((1, 2), day)),
                    "Times": ("Time", np.array([date], "S")),
                    "month": ("Time", np.array([date[:7]], "S")),
                }
                xr.Dataset(variables, {"x": [2 * rank, 2 * rank + 1]}).to_netcdf(directories[index // 2] / f"{day}_{rank}.nc")
        for node_index, directory in enumerate(directories):
            cluster.publish_path("ocean@v1", directory, node_index)
        cluster.run_command("seal", "ocean@v1")
        with cep.DatasetReader("ocean@v1/*.nc", concat_dim="Time") as reader:
            if not IS_CONTROL:
                cluster.send_signal("node-1", signal.SIGKILL)
            try:
                values = reader.read("T", isel={"Time": 1})["T"].values.tolist()
            except (ValueError, cep.UnavailableError) as error:
                print(error)
            else:
                yield f"two days share an index: {values}"


run_reproduction(find_violations)
