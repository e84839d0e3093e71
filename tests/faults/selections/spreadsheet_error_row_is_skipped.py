"""A row whose first cell is a spreadsheet error, such as `#N/A`, is skipped as a comment.

Trigger: a formula for an offset has failed, and the sheet is saved as CSV.
Expected: status 2 and the line, as for the same error in another column.
Failure: status 0 without the range of that row. CONTROL=1 has the error in the column `length`.
"""

import os

from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        source = cluster.create_directory() / "a.bin"
        source.write_bytes(os.urandom(4096))
        version = cluster.create_version(source)
        for row in ("#N/A,100", "#REF!,#REF!", "#DIV/0!,100", "#VALUE!,100", "#NV,100", "########,100"):
            directory = cluster.create_directory()
            selection, output = directory / "selection.csv", directory / "output.bin"
            text = f"1000,{row.partition(',')[0]}" if IS_CONTROL else row
            selection.write_text(f"offset,length\r\n0,100\r\n{text}\r\n2000,100\r\n")
            status = cluster.run_command("get", version, "--selection", selection, "-o", output, check=False).returncode
            assert status in (0, 2), status
            if status == 0:
                yield f"{text!r}: status 0 with {output.stat().st_size} bytes for 3 rows"


run_reproduction(find_violations)
