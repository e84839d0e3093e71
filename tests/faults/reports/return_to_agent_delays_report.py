"""A task that returns to a restarted agent must not restart its 30 s.

Trigger: the agents of three hosts are killed at different times, and started again. The only holder is killed 13 s after the
first. So one task returns before the loss, and the others when they have yet to suspect the holder.
Expected: each task reports its range within 30 s, and exits with 3.
"""

import time
from pathlib import Path

from harness.downloads import publish_files, start_cluster
from harness.recorder import BINARY, MIB, Host, generate_bytes, wait_for_runs, wait_until
from harness.script import exit_with_verdict

KILL_TIMES_S, LOSS_TIME_S = [0, 6, 9.5], 13


def start_agent(index):
    cluster.start_server(f"agent-{index}")
    wait_until(lambda: "cep-agent/" in Path(f"/proc/{hosts[index].process.pid}/net/unix").read_text(), "agent")


cluster, hosts, runs = start_cluster(), [Host() for _ in KILL_TIMES_S], []
publish_files(cluster, "ocean@v1", {"a": generate_bytes(30 * MIB)})
for index, host in enumerate(hosts):
    # Without relays, each host depends on the holder alone.
    prefix = [*host.prefix, "env", "CEP_NO_RELAY=1"]
    cluster.commands[f"agent-{index}"] = [*prefix, BINARY, "agent", "--config", cluster.config]
    start_agent(index)
    runs.append(cluster.start_get("ocean@v1", f"output-{index}", b"", "--download-limit=200kB", prefix=prefix))
wait_until(lambda: all(run.get_maximum("agent_bytes") for run in runs), "bytes from the agents")

started_at = time.monotonic()
for index, time_s in enumerate(KILL_TIMES_S):
    time.sleep(max(0, started_at + time_s - time.monotonic()))
    cluster.kill_server(f"agent-{index}")
    time.sleep(1)
    start_agent(index)
time.sleep(max(0, started_at + LOSS_TIME_S - time.monotonic()))
lost_at = time.monotonic()
cluster.kill_server("holder-0")
wait_for_runs(runs, 60)

reports = [run.list_reports() for run in runs]
report_times_s = [round(items[0]["seen_at"] - lost_at, 1) if items else float("inf") for items in reports]
statuses = [run.process.wait(10) if run.get_summary() else None for run in runs]
exit_with_verdict(max(report_times_s) > 30 or set(statuses) != {3}, f"{report_times_s=}, {statuses=}")
