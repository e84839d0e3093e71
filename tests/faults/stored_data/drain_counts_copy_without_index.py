"""`cep scrub` and `cep drain` count a copy whose index exists only in the node's memory.

Trigger 1: node-1 has a pinned copy, and its `N.segments` and `N.mirror` are deleted while it runs.
Trigger 2: node-1 has a published replica, and one byte of its `N.segments` changes while it runs.
In both, node-0 is then drained, the cluster restarts, and node-0 is stopped.
Expected: after status 0 of `cep drain node-0`, that node can be lost (docs/guarantees.md). The
drain should rewrite the index, make a new copy, or fail.
Failure: scrub and drain exit with 0 and copy 0 B. `cep get` then exits with 3, `missing`.
Control: with an intact index, `cep get` returns the file after the same steps.

Exit status: 1 if the bug shows, 0 if it does not, 2 on a harness error or a failed control.
Environment: CEP_BINARY is the cep binary.
"""

import contextlib
import os
import random
import signal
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


def is_lost_after_drain(is_pinned, damages_index):
    content = random.Random(0).randbytes(1_000_001)
    with start_cluster(2) as directory:
        cluster_directory, replica_path = directory / "cluster", directory / "replica"
        (directory / "a").write_bytes(content)
        publish_version(directory, "data@v1", directory / "a")
        if is_pinned:
            run_cep("replicate", "data@v1", "--copies", 2)
        else:
            replica_path.write_bytes(content)
            run_cep("publish", "data@v1", replica_path, "--as=a", "--node", cluster_directory / "node-1")
        paths = cluster_directory.glob("node-1/versions/*/*")
        index_paths = [path for path in paths if path.suffix in (".segments", ".mirror")]
        assert index_paths, "node-1/versions has no .segments or .mirror file"
        for path in index_paths if damages_index else []:
            if is_pinned:
                path.unlink()
            else:
                index_bytes = bytearray(path.read_bytes())
                index_bytes[len(index_bytes) // 2] ^= 1
                path.write_bytes(index_bytes)
        scrub = run_cep("scrub", "data@v1", check=False)
        drain = run_cep("drain", "node-0", check=False)
        run_cep("cluster", "down", cluster_directory)
        run_cep("cluster", "up", cluster_directory)
        os.kill(int((cluster_directory / "node-0" / "pid").read_text()), signal.SIGKILL)
        stream = run_cep("get", "data@v1", "--output", "-", check=False)
    print(
        f"{is_pinned=}, {damages_index=}: scrub status {scrub.returncode}, drain status "
        f"{drain.returncode}, get status {stream.returncode}: {stream.stderr.decode().splitlines()[-1]}"
    )
    assert damages_index or drain.returncode == 0, f"the control's drain failed: {drain.stderr}"
    return drain.returncode == 0 and stream.stdout != content


def detect_bug():
    has_bug = False
    for is_pinned in (True, False):
        assert not is_lost_after_drain(is_pinned, False), f"the control with {is_pinned=} failed"
        has_bug |= is_lost_after_drain(is_pinned, True)
    return has_bug


if __name__ == "__main__":
    try:
        exit_status = int(detect_bug())
    except Exception:
        traceback.print_exc()
        exit_status = 2
    sys.exit(exit_status)
