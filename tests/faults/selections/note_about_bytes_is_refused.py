"""A selection file in bytes is refused if its comment also mentions a size, or a plural after `in`.

Trigger: plain use, with one of the comments below. Expected: the selected bytes. CONTROL=1 omits the comment.
"""

from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

COMMENTS = [
    "offset and length in bytes (file size 4 GB)",
    "byte offsets of the 120 TB snapshot",
    "byte offsets of the temperature in ROMS output",
    "byte offsets in results.nc",
]


def find_violations():
    with start_cluster() as cluster:
        path, selection = cluster.create_directory() / "a", cluster.directory / "selection.csv"
        path.write_bytes(b"abcdef")
        version = cluster.create_version(path)
        for index, comment in enumerate(COMMENTS):
            selection.write_text("1,2\n" if IS_CONTROL else f"# {comment}\n1,2\n")
            output = cluster.directory / f"output-{index}"
            result = cluster.run_command("get", version, "a", "--selection", selection, "-o", output, check=False)
            if result.returncode == 2:
                yield f"{comment}: {result.stderr.strip()}"
            else:
                assert output.read_bytes() == b"bc"


run_reproduction(find_violations)
