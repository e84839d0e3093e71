"""Tasks that leave their agent while no leader runs must not report a range that has a healthy holder.

Trigger: the scheduler is killed, and one of two replicas and the agent are paused. The time in which no agent has vouched
counts toward a report, so the healthy holder must have been asked before it becomes suspect.
Expected: each task goes on without a report.
"""

import signal
import time
from pathlib import Path

from harness.downloads import publish_files, start_cluster
from harness.recorder import BINARY, MIB, generate_bytes, wait_until
from harness.script import exit_with_verdict

TASK_COUNT, RANGE_BYTES = 8, 2 * MIB

cluster, content = start_cluster(holder_count=2), generate_bytes(TASK_COUNT * RANGE_BYTES)
publish_files(cluster, "ocean@v1", {"a": content}, "holder-0", is_sealed=False)
publish_files(cluster, "ocean@v1", {"a": content}, "holder-1")
cluster.commands["agent"] = [BINARY, "agent", "--config", cluster.config]
cluster.start_server("agent")
wait_until(lambda: "cep-agent/" in Path("/proc/net/unix").read_text(), "agent")
runs = []
for index in range(TASK_COUNT):
    options = ("a", f"--range={index * RANGE_BYTES}:{RANGE_BYTES}", "--download-limit=20kB")
    runs.append(cluster.start_get("ocean@v1", f"output-{index}", b"", *options))
wait_until(lambda: all(run.get_maximum("agent_bytes") for run in runs), "bytes from the agent")

cluster.kill_server("scheduler-0")
for name in ("holder-1", "agent"):
    cluster.processes[name].send_signal(signal.SIGSTOP)
time.sleep(25)

report_count = sum(bool(run.list_reports()) for run in runs)
independent_count = sum(run.get_maximum("received_bytes") > run.get_maximum("agent_bytes") for run in runs)
exit_with_verdict(report_count > 0 or independent_count < TASK_COUNT, f"{report_count=}, {independent_count=}")
