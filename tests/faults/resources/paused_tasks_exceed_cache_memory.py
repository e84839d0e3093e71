"""A paused task must keep only its buffer in its agent's memory, and not the slabs that its blocks come from.

Trigger: 16 downloads of disjoint ranges are paused. After each, another download passes through the cache of 32 MiB.
Expected: the agent grows by less than 4 MiB per paused task, and all downloads complete through it once they continue.
"""

import re
import signal
from pathlib import Path

from harness.downloads import publish_files, start_cluster
from harness.recorder import BINARY, MIB, generate_bytes, wait_for_runs, wait_until
from harness.script import exit_with_verdict

TASK_COUNT, RANGE_BYTES = 16, 24 * MIB

cluster, content = start_cluster(), generate_bytes(RANGE_BYTES)
publish_files(cluster, "ocean@v1", {"a": content * TASK_COUNT})
cluster.commands["agent"] = [BINARY, "agent", "--config", cluster.config, "--cache-memory=32MiB"]
cluster.start_server("agent")
wait_until(lambda: "cep-agent/" in Path("/proc/net/unix").read_text(), "agent")


def start_task(index, *options):
    selection = f"--range={index % TASK_COUNT * RANGE_BYTES}:{RANGE_BYTES}"
    return cluster.start_get("ocean@v1", f"output-{len(cluster.runs)}", content, "a", selection, *options)


def measure_memory():
    status = Path(f"/proc/{cluster.processes['agent'].pid}/status").read_text()
    return sum(map(int, re.findall(r"Rss(?:Anon|Shmem):\s*(\d+)", status))) << 10


def has_block_thread(run):
    threads = Path(f"/proc/{run.process.pid}/task").glob("*/comm")
    try:
        return any(path.read_text() == "cep-blocks\n" for path in threads)
    except OSError:
        return False


for index in range(4):
    wait_for_runs([start_task(index)], 60)
initial_bytes, paused_runs = measure_memory(), []
for index in range(TASK_COUNT):
    run = start_task(index, "--download-limit=30MB")
    wait_until(lambda run=run: has_block_thread(run) or run.ended_at, "subscription")
    run.process.send_signal(signal.SIGSTOP)
    paused_runs.append(run)
    wait_for_runs([start_task(index + TASK_COUNT // 2)], 60)
growth_mib = (measure_memory() - initial_bytes) / MIB
for run in paused_runs:
    run.process.send_signal(signal.SIGCONT)
wait_for_runs(paused_runs, 60)
are_correct = all(run.verify_output() and run.get_maximum("agent_bytes") == RANGE_BYTES for run in paused_runs)
exit_with_verdict(growth_mib >= 4 * TASK_COUNT or not are_correct, f"growth of {growth_mib:.0f} MiB; {are_correct=}")
