"""A rerun does not copy recorded blocks from a partial output whose available runs are at most 4 KiB apart.

Trigger: two holders have interleaved tiles with rows of 1,500 bytes. One is down, so `--allow-partial` writes half.
The user deletes `OUTPUT.cep/payload`. The holder returns, and the other one dies. CONTROL=1 has rows of 15,000 bytes.
Expected: status 0, since the partial output and the live holder have all bytes. Failure: the status is 1 or 3.
"""

import json

from harness.downloads import run_get, start_cluster
from harness.recorder import generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict

cluster, expected = start_cluster(holder_count=2), generate_bytes(3_000_000)
row_bytes = 15_000 if IS_CONTROL else 1_500
source, selection_path, output = (cluster.directory / name for name in ("source", "selection.json", "output"))
source.write_bytes(expected)
for index in range(2):
    selection_path.write_text(json.dumps([[index * row_bytes, row_bytes, 2 * row_bytes, 1_500_000 // row_bytes]]))
    cluster.publish_path("ocean@v1", source, f"holder-{index}", "--as=a", "--selection", selection_path)
cluster.run_command("seal", "ocean@v1")
cluster.kill_server("holder-1")
arguments = ["ocean@v1", "a", "-o", output, "--allow-partial"]
assert run_get(cluster, *arguments)[0] == 3 and output.stat().st_size == len(expected) // 2
(cluster.directory / "output.cep/payload").unlink()
cluster.start_server("holder-1")
wait_until(lambda: {node["is_alive"] for node in cluster.get_status()["nodes"] or []} == {True}, "registration")
cluster.kill_server("holder-0")
status, summary = run_get(cluster, *arguments)
description = f"status {status}, resumed {summary['resumed_bytes']}: {summary.get('error')}"
exit_with_verdict(status != 0 or output.read_bytes() != expected, description)
