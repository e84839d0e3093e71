"""gfortran, CDO and GDAL do not exit with 0 if their version is removed, or their mount gets SIGTERM, while they wait.

Trigger: each program reads a file whose last 40% have a dead holder, with or without `--page-cache`.
Expected: SIGBUS ends it. Failure: it takes the error for the end of the file or for zeros.
CONTROL=1 has no fault.
"""

import contextlib
import itertools
import signal
import subprocess
import time

import numpy as np
from harness.file_tree import publish_halves, write_files
from harness.local_cluster import start_cluster
from harness.mount_outages import run_process, start_observed_mount
from harness.script import IS_CONTROL, run_reproduction

FORTRAN_SOURCE = """
character(4096) :: path
call get_command_argument(1, path)
open(10, file=path, action="read", status="old")
do
  read(10, *, end=1) value
end do
1 end
"""
ENVI_HEADER = b"ENVI\nsamples = 1000\nlines = 1000\nbands = 1\ndata type = 4\ninterleave = bsq\nbyte order = 0\n"


def create_programs(cluster):
    """Returns the content of each program's file, and its command before the path."""
    program, grib_path = cluster.directory / "read_rows", cluster.directory / "t.grb2"
    subprocess.run(["gfortran", "-x", "f95", "-ffree-form", "-", "-o", program], input=FORTRAN_SOURCE, text=True, check=True)
    run_process("cdo", "-f", "grb2", "duplicate,40", "-random,r360x180", grib_path).check_returncode()
    return {
        "fortran": (b"        1\n" * 100_000, [program]),
        "cdo": (grib_path.read_bytes(), ["cdo", "-s", "output", "-fldmean", "-timmean"]),
        "gdal": (np.ones((1000, 1000), "<f4").tobytes(), ["gdalinfo", "-checksum"]),
    }


def find_violations():
    with start_cluster(node_count=2) as cluster, contextlib.ExitStack() as stack:
        programs, runs = create_programs(cluster), []
        for event, (name, (content, _)) in itertools.product(("exit", "removal"), programs.items()):
            if name == "gdal":
                cluster.publish_path(f"{name}@{event}", write_files(cluster, {"a.hdr": ENVI_HEADER}), 0)
            publish_halves(cluster, f"{name}@{event}", "a.dat", content, len(content) * 6 // 10)
        if not IS_CONTROL:
            cluster.send_signal("node-1", signal.SIGKILL)
        for event, options in itertools.product(("exit", "removal"), ([], ["--page-cache"])):
            mount = stack.enter_context(start_observed_mount(cluster, *options))
            commands = [[*command, mount.path / f"{name}@{event}/a.dat"] for name, (_, command) in programs.items()]
            readers = [subprocess.Popen(["prlimit", "--core=0", *command], stdout=subprocess.DEVNULL) for command in commands]
            runs.append((event, mount, readers))
        deadline_s = time.monotonic() + 60
        while not IS_CONTROL and not all(mount.list_report_times(f"{name}@") for _, mount, _ in runs for name in programs):
            assert time.monotonic() < deadline_s, "a program has not reached the lost bytes"
            time.sleep(0.5)
        for name in [] if IS_CONTROL else programs:
            cluster.run_command("rm", f"{name}@removal")
        for event, mount, readers in runs:
            if event == "exit" and not IS_CONTROL:
                mount.process.terminate()
            for reader in readers:
                if (reader.wait(60) == 0) != IS_CONTROL:
                    yield f"{event}: {reader.args[2:]} has exited with {reader.returncode}"


run_reproduction(find_violations)
