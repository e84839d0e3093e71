"""File names in a leading column without a name are skipped, so each range applies to every file.

Trigger: `DataFrame.to_csv` writes ranges whose index is the file name, and `cep get` names both files.
Expected: 10 bytes of each file, or status 2.
Failure: status 0 with both ranges of both files. CONTROL=1 names the column `name`, which is refused.
"""

import os

import pandas as pd
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        source, directory = cluster.create_directory(), cluster.create_directory()
        contents = {name: os.urandom(1000) for name in ("a.bin", "b.bin")}
        for name, content in contents.items():
            (source / name).write_bytes(content)
        selection, output = directory / "selection.csv", directory / "output.bin"
        table = pd.DataFrame({"offset": [0, 100], "length": [10, 10]}, index=list(contents))
        table.to_csv(selection, index_label="name" if IS_CONTROL else None)
        arguments = [cluster.create_version(source), *contents, "--selection", selection, "-o", output]
        status = cluster.run_command("get", *arguments, check=False).returncode
        assert status in (0, 2), status
        if status == 0 and output.read_bytes() != contents["a.bin"][:10] + contents["b.bin"][100:110]:
            yield f"status 0 with {output.stat().st_size} bytes; expected 20"


run_reproduction(find_violations)
