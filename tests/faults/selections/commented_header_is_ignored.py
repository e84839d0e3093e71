"""A commented header that names other columns is skipped, and its rows are read as offset and length.

Trigger: `numpy.savetxt` writes selections whose `header` has one name for each column.
Expected: the bytes that the header describes, or status 2.
Failure: status 0 with other bytes. CONTROL=1 writes each header as a row with the delimiter.
"""

import os

import numpy as np
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

# The header, the delimiter and a row that selects the bytes from 1024 to 3072.
CASES = [
    ("start end", " ", [1024, 3072]),
    ("offset,end", ",", [1024, 3072]),
    ("lengths offsets", " ", [2048, 1024]),
    ("offset (KiB),length (KiB)", ",", [1, 2]),
    ("rank level offset length", ",", [3, 7, 1024, 2048]),
    ("offset length nrows stride", ",", [1024, 1024, 2, 1024]),
]


def find_violations():
    with start_cluster() as cluster:
        source, content = cluster.create_directory() / "a.bin", os.urandom(4 << 20)
        source.write_bytes(content)
        version = cluster.create_version(source)
        for header, delimiter, row in CASES:
            directory = cluster.create_directory()
            selection, output = directory / "selection.txt", directory / "output.bin"
            text, prefix = (header.replace(" ", delimiter), "") if IS_CONTROL else (header, "# ")
            np.savetxt(selection, [row], "%d", delimiter, header=text, comments=prefix)
            status = cluster.run_command("get", version, "--selection", selection, "-o", output, check=False).returncode
            assert status in (0, 2), status
            if status == 0 and (actual := output.read_bytes()) != content[1024:3072]:
                yield f"{selection.read_text()!r}: status 0 with {len(actual)} other bytes"


run_reproduction(find_violations)
