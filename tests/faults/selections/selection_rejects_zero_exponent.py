"""A CSV selection refuses the exact number `0E+00` as possibly rounded.

Trigger: the offset `0E+00`, whose mantissa has no decimal point.
Expected: offset 0, because docs/cli.md accepts "an exponent with all digits".
Failure: status 2, "is in scientific notation and may have been rounded".
Control: the offset `0.0E+00` is accepted.

Exit status: 1 if the bug shows, 0 if it does not, 2 on a harness error or a failed control.
Environment: CEP_BINARY is the cep binary.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path


def run_cep(*arguments, check=True):
    command = [os.environ["CEP_BINARY"], *map(str, arguments)]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, timeout=120)
    if check and result.returncode:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr[-300:]}")
    return result


@contextlib.contextmanager
def start_cluster(node_count):
    """Yield a temporary directory whose subdirectory `cluster` has a loopback cluster."""
    with tempfile.TemporaryDirectory(prefix="cep-report-") as name:
        cluster_directory = Path(name, "cluster")
        os.environ["CEP_CONFIG"] = str(cluster_directory / "cluster.toml")
        try:
            run_cep("cluster", "up", cluster_directory, "--schedulers", 1, "--nodes", node_count)
            yield Path(name)
        finally:
            run_cep("cluster", "down", cluster_directory, check=False)


def publish_version(directory, version, source_path):
    run_cep("publish", version, source_path, "--node", directory / "cluster" / "node-0")
    run_cep("seal", version)


def detect_bug():
    content, outputs = bytes(range(100)), []
    with start_cluster(1) as directory:
        (directory / "a").write_bytes(content)
        publish_version(directory, "data@v1", directory / "a")
        selection_path = directory / "selection.csv"
        for offset in ("0.0E+00", "0E+00"):
            selection_path.write_text(f"file,offset,length\na,{offset},16\n")
            result = run_cep("get", "data@v1", "--selection", selection_path, "-o", "-", check=False)
            print(f"{offset=}: status {result.returncode}: {result.stderr.decode().strip()}")
            outputs.append(result.stdout)
    assert outputs[0] == content[:16], f"the control returned {outputs[0]}"
    return outputs[1] != content[:16]


if __name__ == "__main__":
    try:
        exit_status = int(detect_bug())
    except Exception:
        traceback.print_exc()
        exit_status = 2
    sys.exit(exit_status)
