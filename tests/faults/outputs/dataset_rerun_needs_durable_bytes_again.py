"""A rerun of download_dataset receives durable coordinates again, and fails without their holder. Control: Client.download."""

import signal

import cep
import fsspec
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        path, output, dimensions = cluster.create_directory() / "grid.nc", cluster.directory / "basin.bin", ("y", "x")
        latitudes, longitudes = np.indices((1000, 1400)) / 20
        coordinates = {"nav_lat": (dimensions, latitudes), "nav_lon": (dimensions, longitudes)}
        xr.Dataset({"tos": (dimensions, latitudes + longitudes)}, coordinates).to_netcdf(path)
        url, client = f"cep://{cluster.create_version(path)}/grid.nc", fsspec.filesystem("cep").client

        def download():
            if IS_CONTROL:
                return client.download(url, output)
            return cep.download_dataset(url, "tos", sel={"nav_lat": slice(10, 20), "nav_lon": slice(10, 20)}, output=output)

        print(download())
        before = client.get_statistics()
        summary, after = download(), client.get_statistics()
        resent_bytes = after.direct_wire_bytes + after.scheduled_bytes - before.direct_wire_bytes - before.scheduled_bytes
        if resent_bytes > 1_000_000:
            yield f"the rerun received {resent_bytes} bytes, and returned {summary}"
        cluster.send_signal("node-0", signal.SIGKILL)
        try:
            download()
        except cep.CepError as error:
            yield f"the rerun of a complete output raised {error!r}"


run_reproduction(find_violations)
