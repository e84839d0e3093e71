"""download_dataset fails for lost bytes that only its read-ahead touches, while read_dataset succeeds. Control: no loss."""

import signal

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

# Only the last field of this header lies in the second cache block.
HEADER_BYTES = 8196


def find_violations():
    with start_cluster(node_count=2) as cluster:
        values, output = np.random.rand(100, 500), cluster.directory / "rows.bin"

        def encode_file(text_length):
            return bytes(
                xr.Dataset({"thetao": (("y", "x"), values)}, attrs={"history": "x" * text_length}).to_netcdf(engine="scipy")
            )

        content = encode_file(4 + HEADER_BYTES + values.nbytes - len(encode_file(4)))
        for node_index, start, end in [(0, 0, 20_000), (1, 20_000, 100_000), (0, 100_000, len(content))]:
            path = cluster.create_directory() / "part"
            path.write_bytes(content[start:end])
            cluster.publish_path("ocean@v1", path, node_index, "--as", "thetao.nc", "--offset", start, "--file-size", len(content))
        cluster.run_command("seal", "ocean@v1")
        if not IS_CONTROL:
            cluster.send_signal("node-1", signal.SIGKILL)
        assert np.array_equal(cep.read_dataset("ocean@v1/thetao.nc", isel={"y": 90}).thetao, values[90])
        try:
            cep.download_dataset("ocean@v1/thetao.nc", isel={"y": 90}, output=output)
        except cep.CepError as error:
            yield f"read_dataset returned row 90, but download_dataset raised {error!r}"
            return
        if not np.array_equal(cep.open_output(output).thetao, values[90]):
            yield "the downloaded values differ"


run_reproduction(find_violations)
