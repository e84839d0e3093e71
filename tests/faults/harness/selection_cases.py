"""Runs selection files against a version with the files `a.bin` and `b.bin`."""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes

FILES = {"a.bin": generate_bytes(MIB, 1), "b.bin": generate_bytes(MIB, 2)}


def run_cases(cases):
    """Return the status, and whether the output is right, for each (text, file names, expected ranges)."""
    cluster = start_cluster()
    publish_files(cluster, "ocean@v1", FILES)
    results = []
    for index, (text, names, ranges) in enumerate(cases):
        path, output = cluster.directory / "selection.csv", cluster.directory / f"out-{index}"
        path.write_text(text)
        status, summary = run_get(cluster, "ocean@v1", *names, "--selection", path, "-o", output)
        expected = b"".join(FILES[name][offset : offset + length] for name, offset, length in ranges)
        results.append((status, status == 0 and output.read_bytes() == expected))
        print(repr(text), results[-1], summary.get("requested_bytes"), summary.get("error") or "")
    return results
