"""Tasks that keep arriving at an agent must not delay the reports of the earlier ones.

Trigger: the only holder is killed. A task with a larger range then starts every 0.4 s, so that the agent replaces its
receiver every second. CONTROL=1 starts no further task.
Expected: each task that has run for 30 s since the loss has reported its range.
"""

import time
from pathlib import Path

from harness.downloads import publish_files, start_cluster
from harness.recorder import BINARY, MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
publish_files(cluster, "ocean@v1", {"a": generate_bytes(40 * MIB)})
cluster.commands["agent"] = [BINARY, "agent", "--config", cluster.config]
cluster.start_server("agent")
wait_until(lambda: "cep-agent/" in Path("/proc/net/unix").read_text(), "agent")


def start_task():
    index = len(cluster.runs)
    options = ["a", f"--range=0:{20 * MIB + index * 200_000}", "--download-limit=200kB"]
    return cluster.start_get("ocean@v1", f"output-{index}", b"", *options)


first_run = start_task()
wait_until(lambda: first_run.get_maximum("agent_bytes"), "bytes from the agent")
lost_at = time.monotonic()
cluster.kill_server("holder-0")
early_runs = [first_run]
while time.monotonic() < lost_at + 34 and not all(run.list_reports() for run in early_runs):
    if not IS_CONTROL:
        run = start_task()
        if run.started_at < lost_at + 3:
            early_runs.append(run)
    time.sleep(0.4)
delays_s = [
    round(min((x["seen_at"] for x in run.list_reports()), default=float("inf")) - max(lost_at, run.started_at), 1)
    for run in early_runs
]
exit_with_verdict(max(delays_s) > 30, f"seconds until the reports: {delays_s}")
