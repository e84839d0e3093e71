"""A SIGTERM that the reader handles makes a large read of the mount return short, although no byte is lost.

Trigger: the holder of the second part of a NetCDF-3 file pauses for 4 s. The NetCDF library reads 8 MiB with one `read`, whose
length the mount cannot look up, as under Yama. Here the reader is not dumpable, and the mount lacks CAP_SYS_PTRACE. The reader
has a handler for SIGTERM that only sets a flag, as has a job that saves its state before preemption. It gets that signal
during the call.
Expected: the stored values, or an error.
Failure: zeros. The mount answers a later request of the call with EINTR, and the kernel returns the earlier bytes instead.
CONTROL=1 sends no signal.
"""

import signal
import subprocess
import time

import netCDF4
import numpy as np
from harness.file_tree import MIB, publish_halves, start_server
from harness.local_cluster import start_cluster
from harness.mount_outages import UNTRACING_PREFIX
from harness.script import IS_CONTROL, run_reproduction

BOUNDARY = 10 * MIB + 24_000
READER = r"""
#include <netcdf.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>

static volatile sig_atomic_t is_preempted;
static void record_preemption(int number) { is_preempted = 1; }

int main(int argument_count, char **arguments) {
    size_t buffer_bytes = 4 << 20, index = atol(arguments[2]);
    struct sigaction action = {.sa_handler = record_preemption, .sa_flags = SA_RESTART};
    int file;
    float value = -1;
    sigaction(SIGTERM, &action, NULL);
    prctl(PR_SET_DUMPABLE, 0);
    if (nc__open(arguments[1], NC_NOWRITE, &buffer_bytes, &file) != NC_NOERR) return 2;
    puts("open");
    fflush(stdout);
    int status = nc_get_var1_float(file, 0, &index, &value);
    printf("%d %g\n", status, value);
    return 0;
}
"""


def create_netcdf_file():
    dataset = netCDF4.Dataset("a.nc", "w", format="NETCDF3_64BIT_OFFSET", memory=1)
    dataset.createVariable("x", "f4", dataset.createDimension("i", 4 * MIB))[:] = np.ones(4 * MIB)
    return bytes(dataset.close())


def find_violations():
    with start_cluster(node_count=2) as cluster:
        publish_halves(cluster, "a@1", "a.nc", create_netcdf_file(), BOUNDARY)
        program, mountpoint = cluster.directory / "reader", cluster.create_directory()
        subprocess.run(["gcc", "-x", "c", "-", "-o", program, "-lnetcdf"], input=READER, text=True, check=True)
        with start_server(cluster.config, "mount", mountpoint, prefix=UNTRACING_PREFIX):
            cluster.send_signal("node-1", signal.SIGSTOP)
            command = [program, mountpoint / "a@1/a.nc", str((BOUNDARY + 1000) // 4)]
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as reader:
                assert reader.stdout.readline() == "open\n", "the reader has not opened the file"
                time.sleep(2)
                assert reader.poll() is None, "the reader has not waited for the paused holder"
                if not IS_CONTROL:
                    reader.terminate()
                time.sleep(2)
                cluster.send_signal("node-1", signal.SIGCONT)
                status, value = reader.stdout.read().split()
        print(f"nc_get_var1_float: status {status}, value {value}")
        if status == "0" and value != "1":
            yield f"nc_get_var1_float has returned NC_NOERR and the value {value}; the stored value is 1"


run_reproduction(find_violations)
