"""A lost holder gives an error within 30 s through the gateway and a mount with `--wait-for-holders=0`, and never absence or data.

Trigger: the only holder of the second part of some files is killed. With LEADER=0, the scheduler is killed too.
Expected: reads of the first part succeed, also right before the boundary. Reads that need the second part fail with EIO, 503
or an aborted response. None is short, so the NetCDF library cannot fill one with zeros. Nor does it take the
text of a 503 for values. A waiting reader ends on SIGTERM.
After the holder has returned, the same open file is readable.
Failure: any other result, or a later one.
CONTROL=1 kills nothing.
"""

import errno
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import netCDF4
import numpy as np
from harness.file_tree import MIB, OPENER, create_content, fetch_url, measure_call, publish_halves, start_gateway, start_mount
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

HAS_LEADER = os.environ.get("LEADER") != "0"
OPTIONS = ["--wait-for-holders=0"]
BOUNDARY = 40 * MIB + 12_345
CONTENT = create_content(80 * MIB)
# Within a block of the NetCDF library. It reads the first 4 MiB at once when it opens a file, and ignores an error there.
NETCDF_BOUNDARIES = [MIB + 24_000, 5 * MIB + 24_000]
# Prints the number of wrong values among those up to 100 bytes past the boundary, or "error".
NETCDF_READER = """
import sys, netCDF4
try:
    print((netCDF4.Dataset(sys.argv[1])["x"][: (int(sys.argv[2]) + 100) // 4] != 1).sum())
except (OSError, RuntimeError):
    print("error")
"""


def create_netcdf_file():
    dataset = netCDF4.Dataset("a.nc", "w", format="NETCDF3_64BIT_OFFSET", memory=1)
    dataset.createVariable("x", "f4", dataset.createDimension("i", 2 * MIB))[:] = np.ones(2 * MIB)
    return bytes(dataset.close())


def read_in_order(path, block_bytes):
    """Returns the first offset at which a read fails with EIO. Raises for a short or wrong read."""
    with open(path, "rb", buffering=0) as file:
        for offset in range(0, len(CONTENT), block_bytes):
            try:
                block = file.read(block_bytes)
            except OSError as error:
                assert error.errno == errno.EIO, error
                return offset
            assert block == CONTENT[offset : offset + block_bytes], f"{len(block)} bytes at {offset}"
    return None


def fetch_file(url):
    received = bytearray()
    with OPENER.open(url, timeout=100) as response:
        try:
            while block := response.read1():
                received += block
        except ConnectionResetError:
            return "aborted" if CONTENT.startswith(received) else "wrong bytes"
    return response.status if received == CONTENT else "ended early"


def fetch_range(url, start, end):
    status, body = fetch_url(url, {"Range": f"bytes={start}-{end - 1}"})
    return "correct" if (status, body) == (206, CONTENT[start:end]) else status


def terminate_reader(path):
    with subprocess.Popen(["dd", f"if={path}", "of=/dev/null", "bs=1M", "skip=70"], stderr=subprocess.DEVNULL) as process:
        time.sleep(2)
        process.terminate()
        return process.wait(timeout=8)


def read_netcdf_file(root, index, suffix=""):
    command = [sys.executable, "-c", NETCDF_READER, f"{root}/b@{index}/a.nc{suffix}", str(NETCDF_BOUNDARIES[index])]
    return subprocess.run(command, capture_output=True, text=True).stdout.strip()


def find_violations():
    with start_cluster(node_count=2) as cluster, start_mount(cluster, *OPTIONS) as mountpoint, start_gateway(cluster) as root_url:
        publish_halves(cluster, "a@1", "a", CONTENT, BOUNDARY)
        for index, boundary in enumerate(NETCDF_BOUNDARIES):
            publish_halves(cluster, f"b@{index}", "a.nc", create_netcdf_file(), boundary)
            assert (mountpoint / f"b@{index}/a.nc").exists() and fetch_url(f"{root_url}/b@{index}/a.nc", method="HEAD")[0] == 200
        path, url = mountpoint / "a@1/a", f"{root_url}/a@1/a"
        descriptor = os.open(path, os.O_RDONLY)
        assert fetch_url(url, method="HEAD")[0] == 200
        for name in [] if IS_CONTROL else ["node-1"] if HAS_LEADER else ["node-1", "scheduler-0"]:
            cluster.send_signal(name, signal.SIGKILL)

        # Each call, and its results with and without the fault.
        cases = {
            "small reads": (lambda: read_in_order(path, 50_000), BOUNDARY // 50_000 * 50_000, None),
            "large reads": (lambda: read_in_order(path, MIB // 2), 40 * MIB, None),
            "last available bytes": (lambda: os.pread(descriptor, 99, BOUNDARY - 99), *[CONTENT[BOUNDARY - 99 : BOUNDARY]] * 2),
            "NetCDF-3, early loss": (lambda: read_netcdf_file(mountpoint, 0), "error", "0"),
            "NetCDF-3, later loss": (lambda: read_netcdf_file(mountpoint, 1), "error", "0"),
            "NetCDF-3 by URL": (lambda: read_netcdf_file(root_url, 0, "#mode=bytes"), "error", "0"),
            "SIGTERM": (lambda: terminate_reader(path), -signal.SIGTERM, 0),
            "whole URL": (lambda: fetch_file(url), "aborted", 200),
            "lost range": (lambda: fetch_range(url, 60 * MIB, 61 * MIB), 503, "correct"),
            "last available range": (lambda: fetch_range(url, BOUNDARY - 99, BOUNDARY), "correct", "correct"),
        }
        if not HAS_LEADER:
            cases["unknown path"] = (lambda: measure_call((mountpoint / "a@1/b").stat)[0].errno, errno.EIO, errno.ENOENT)
            cases["unknown URL"] = (lambda: fetch_url(f"{root_url}/a@1/b")[0], 503, 404)
            cases["unknown version"] = (lambda: fetch_url(f"{root_url}/c@1/a")[0], 503, 404)
            cases["listing"] = (lambda: measure_call(lambda: os.listdir(path.parent))[0], OSError, list)
        with ThreadPoolExecutor(len(cases)) as executor:
            outcomes = list(executor.map(measure_call, [case[0] for case in cases.values()]))
        for (name, case), (result, seconds) in zip(cases.items(), outcomes, strict=True):
            print(f"{name}: {result!r:.60} after {seconds:.1f} s")
            expected = case[1 + IS_CONTROL]
            limit = 10 if "available" in name else 30
            if expected not in (result, type(result)) or seconds > limit:
                yield f"{name}: {result!r:.200} after {seconds:.1f} s; expected {expected!r:.60} within {limit} s"

        cluster.start_processes()
        time.sleep(10)
        if os.pread(descriptor, MIB, 60 * MIB) != CONTENT[60 * MIB : 61 * MIB] or fetch_url(url) != (200, CONTENT):
            yield "wrong bytes after the holder has returned"
        os.close(descriptor)


run_reproduction(find_violations)
