"""GDAL reads a Zarr store through `/vsicurl/` while the only holder of one chunk is dead.

Expected: the gateway reports the request within 30 s, and GDAL gets the stored values when the holder returns.
USER_AGENT=GDAL/3.10.3 imitates later releases. CONTROL=1 leaves the holder running. Requires `gdal_translate`.
"""

import contextlib
import subprocess

import numpy
import zarr
from harness import mount_outages
from harness.file_tree import start_server, write_files
from harness.local_cluster import start_cluster
from harness.mount_outages import REPORT_LIMIT_S, stop_server
from harness.script import IS_CONTROL, get_parameter, run_reproduction

mount_outages.OUTAGE_S = 200
EXPECTED_VALUES = numpy.arange(1, 33, dtype="f4").reshape(4, 8)
USER_AGENT = get_parameter("USER_AGENT", "")
LOST_CHUNK_NAME = "sst.zarr/3.0"


def find_violations():
    with start_cluster(node_count=2) as cluster:
        source_directory = cluster.create_directory()
        zarr.create_array(
            source_directory / "sst.zarr", data=EXPECTED_VALUES, chunks=(1, 8), zarr_format=2, fill_value=0, compressors=None
        )
        chunk_path = source_directory / LOST_CHUNK_NAME
        cluster.publish_path("ocean@v1", write_files(cluster, {LOST_CHUNK_NAME: chunk_path.read_bytes()}), 1)
        chunk_path.unlink()
        cluster.publish_path("ocean@v1", source_directory, 0)
        cluster.run_command("seal", "ocean@v1")
        output_path, log_path = (cluster.create_directory() / name for name in ("sst.bin", "gateway.log"))
        with open(log_path, "w") as log, start_server(cluster.config, "gateway", log=log) as server, stop_server(cluster, "node-1"):
            source = f'ZARR:"/vsicurl/{server.info["url"]}/ocean@v1/sst.zarr"'
            command = ["gdal_translate", "-q", "--config", "GDAL_HTTP_USERAGENT", USER_AGENT, "-of", "ENVI", source, output_path]
            with subprocess.Popen(command if USER_AGENT else command[:2] + command[5:]) as process:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(REPORT_LIMIT_S)
                if not IS_CONTROL and f'{LOST_CHUNK_NAME}" from' not in log_path.read_text():
                    yield f"the gateway has not reported the waiting request within {REPORT_LIMIT_S} s"
                status = process.wait(200)
        values = None if status else numpy.fromfile(output_path, "f4").reshape(EXPECTED_VALUES.shape)
        if not numpy.array_equal(values, EXPECTED_VALUES):
            yield f"gdal_translate exited with {status} and the values {values}, expected {EXPECTED_VALUES}"


run_reproduction(find_violations)
