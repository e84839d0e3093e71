"""A holder that crashes during a fast download leaves bytes that are both stored and reported as unavailable.

Trigger: the only holder is killed while `cep get --allow-partial` receives above 100 MB/s, on two connections.
Expected: received + unavailable bytes = requested bytes (G3), and the partial output lacks exactly the reported bytes.
Failure: both sums are 1 to 2 MiB too large, so offsets computed from `unavailable` address wrong bytes of the output.
The connection that ends first waits only for its own store tasks, and `drop_pulls` forgets those of the other one.
CONTROL=1 passes --download-limit=30MB, which uses one connection.
"""

import sys
from pathlib import Path

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_for_runs, wait_until
from harness.reports import count_reported_bytes
from harness.script import IS_CONTROL

ATTEMPT_COUNT, KILL_OFFSET = 10, 60 * MIB


def count_written_bytes(process):
    return int(Path(f"/proc/{process.pid}/io").read_text().split()[3])


enter_namespaces()
cluster, data, runs = Cluster(1), generate_bytes(100 * MIB) * 3, []
options = ["--allow-partial", *["--download-limit=30MB"] * IS_CONTROL]
path = cluster.directory / "data"
path.write_bytes(data)
for index in range(ATTEMPT_COUNT):
    holder, version = f"holder-{index}", f"data@v{index}"
    cluster.add_holder(holder, "--cache-size=0")
    cluster.publish_path(version, path, holder)
    cluster.run_command("seal", version)
    runs.append(cluster.start_get(version, f"output-{index}", data, *options))
    wait_until(lambda: count_written_bytes(runs[-1].process) > KILL_OFFSET, "progress")
    cluster.kill_server(holder)
wait_for_runs(runs, 120)
excess_counts = []
for run in runs:
    summary = run.get_summary()
    assert summary.get("state") == "unavailable", f"unexpected last line {summary}"
    expected_bytes = len(data) - count_reported_bytes(summary)
    excess_counts.append((summary["received_bytes"] - expected_bytes, run.output.stat().st_size - expected_bytes))
print(f"excess of (received_bytes, output size) over the unreported bytes: {excess_counts}")
sys.exit(int(any(map(any, excess_counts))))
