"""A gfortran program reads a text file of a mount by lines, and checks each `iostat`. The holder of the last 40% is down.

Expected: it waits with reports, and gives the right result after the outage. CONTROL=1 keeps the holder.
"""

import subprocess

from harness.file_tree import write_files
from harness.local_cluster import start_cluster
from harness.mount_outages import find_wrong_result, run_process
from harness.script import run_reproduction

SOURCE = """
program count_rows
  use iso_fortran_env, only: iostat_end
  character(4096) :: path
  integer :: unit, status, value, row_count = 0
  call get_command_argument(1, path)
  open(newunit=unit, file=path, action="read", status="old")
  do
    read(unit, *, iostat=status) value
    if (status == iostat_end) exit
    if (status /= 0) error stop "read has failed"
    row_count = row_count + 1
  end do
  print "(i0)", row_count
end program
"""


def find_violations():
    with start_cluster(node_count=2) as cluster:
        program = cluster.directory / "count_rows"
        subprocess.run(["gfortran", "-x", "f95", "-ffree-form", "-", "-o", program], input=SOURCE, text=True, check=True)

        def count_rows(path):
            process = run_process(program, path)
            return process, f"{process.stdout.strip()} rows"

        source_directory = write_files(cluster, {"stations.txt": b"".join(b"%9d\n" % index for index in range(100_000))})
        yield from find_wrong_result(cluster, source_directory, "stations.txt", count_rows)


run_reproduction(find_violations)
