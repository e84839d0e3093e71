"""After a removal, a file with a numeric name does not open. gfortran and `numpy.fromfile` would take its failed read for data.

Trigger: the mount has served a version, which is then removed. A program reads `20240102`, which it has not opened before.
Expected: an error or a signal, also in a process that has loaded Zarr's codecs. CONTROL=1 names the file `20240102.txt`.
"""

import subprocess
import sys
import time

from harness.file_tree import start_mount, write_files
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

SOURCE = """
program total
  character(len=512) :: path
  integer :: status, count = 0
  real :: value, result = 0
  call get_command_argument(1, path)
  open(10, file=trim(path), status='old', action='read')
  do
    read(10, *, iostat=status) value
    if (is_iostat_end(status)) exit
    if (status /= 0) error stop 'the read has failed'
    count = count + 1
    result = result + value
  end do
  print *, count, result
end program
"""
NUMPY_READER = "import numcodecs, numpy, sys; values = numpy.fromfile(sys.argv[1], 'u1'); print(values.size, values.sum())"
NAMES = [f"2024010{day}" + ".txt" * IS_CONTROL for day in (1, 2)]


def run_reader(command, path):
    result = subprocess.run([*command, path], capture_output=True, text=True, timeout=60)
    print(result.returncode, result.stdout.split(), result.stderr[-100:])
    return result.returncode, result.stdout.split()


def find_violations():
    with start_cluster() as cluster, start_mount(cluster) as mountpoint:
        directory = write_files(cluster, {"total.f90": SOURCE.encode()})
        subprocess.run(["gfortran", "total.f90", "-o", "total"], cwd=directory, check=True)
        version = cluster.create_version(write_files(cluster, dict.fromkeys(NAMES, b"1.5\n" * 10_000)))
        commands = {"gfortran": [directory / "total"], "numpy.fromfile": [sys.executable, "-c", NUMPY_READER]}
        expected = {name: run_reader(command, mountpoint / version / NAMES[0]) for name, command in commands.items()}
        cluster.run_command("rm", version)
        time.sleep(11)
        for name, command in commands.items():
            status, output = run_reader(command, mountpoint / version / NAMES[1])
            if status == 0:
                yield f"{name} exits with 0, and prints {output} in place of {expected[name][1]}"


run_reproduction(find_violations)
