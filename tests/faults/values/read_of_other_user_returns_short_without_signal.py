"""A mount without CAP_SYS_PTRACE gives a reader of another user a short read before a loss, with neither EIO nor SIGBUS.

Trigger: `cep mount --allow-other` lacks CAP_SYS_PTRACE, as does a mount of an ordinary user, or of root in a container with
`--cap-add SYS_ADMIN`. The only holder of the second part of a NetCDF-3 file is killed. Another user runs `ncks` with a
large buffer.
Expected: `ncks` fails. The mount has `--wait-for-holders=0`.
Failure: it prints 0 for a stored 1, and exits with 0. Linux guards /proc/TID/io by `ptrace_may_access` too, so the mount
cannot count the reader's calls.
CONTROL=1 leaves the capability to the mount.
"""

import os
import signal
import subprocess

import netCDF4
import numpy as np
from harness.file_tree import MIB, publish_halves, start_server
from harness.local_cluster import start_cluster
from harness.mount_outages import UNTRACING_PREFIX
from harness.script import IS_CONTROL, run_reproduction

READER_ID = 1234
BOUNDARY = 10 * MIB + 24_000
LOST_INDEX = (BOUNDARY + 1000) // 4


def create_netcdf_file():
    dataset = netCDF4.Dataset("a.nc", "w", format="NETCDF3_64BIT_OFFSET", memory=1)
    dataset.createVariable("x", "f4", dataset.createDimension("i", 4 * MIB))[:] = np.ones(4 * MIB)
    return bytes(dataset.close())


def find_violations():
    with start_cluster(node_count=2) as cluster:
        publish_halves(cluster, "a@1", "a.nc", create_netcdf_file(), BOUNDARY)
        mountpoint = cluster.create_directory()
        os.chmod(cluster.directory, 0o755)
        options, prefix = ["--allow-other", "--wait-for-holders=0"], [] if IS_CONTROL else UNTRACING_PREFIX
        with start_server(cluster.config, "mount", mountpoint, *options, prefix=prefix):

            def read_value(index):
                user = ["prlimit", "--core=0", "setpriv", f"--reuid={READER_ID}", f"--regid={READER_ID}", "--clear-groups"]
                options = ["--bfr_sz=4194304", "-H", "-C", "-s", "%g ", "-v", "x", "-d", f"i,{index}"]
                return subprocess.run([*user, "ncks", *options, mountpoint / "a@1/a.nc"], capture_output=True, text=True, cwd="/")

            cluster.send_signal("node-1", signal.SIGKILL)
            intact = read_value(0)
            assert (intact.returncode, intact.stdout.split()) == (0, ["1"]), intact
            result = read_value(LOST_INDEX)
        print(f"ncks: exit status {result.returncode}, stdout {result.stdout.split()}")
        if result.returncode == 0:
            yield f"ncks has printed {result.stdout.split()} for the lost value 1, and has exited with 0"


run_reproduction(find_violations)
