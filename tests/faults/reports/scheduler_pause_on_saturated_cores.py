"""Workers on saturated cores report healthy holders while all schedulers are paused.

Trigger: each of CORE_COUNT cores has 190 workers and 12 holders, as with 6,000 and 400 on 32 cores. Each worker needs
every holder. Once all requests are acknowledged, the schedulers pause for PAUSE_S. CONTROL=1 leaves that pause out.
Expected: no worker reports a range, and all complete. Only WORKERS_PER_CORE=380 with CORE_COUNT=2 has shown reports.
With those, most workers may complete before the pause, and the script then exits with 2.
"""

import signal
import sys
import time
from pathlib import Path

from harness.recorder import (
    MIB,
    Cluster,
    Run,
    check_runs,
    enter_namespaces,
    generate_bytes,
    pin_to_cores,
    wait_for_runs,
    wait_until,
)
from harness.script import get_parameter

CORE_COUNT = get_parameter("CORE_COUNT", 3)
WORKER_COUNT, HOLDER_COUNT = get_parameter("WORKERS_PER_CORE", 190) * CORE_COUNT, 12 * CORE_COUNT
# Workers start in batches, since `cpu_overload.py` covers a simultaneous start.
BATCH_SIZE = 38 * CORE_COUNT


def is_acknowledged(run: Run) -> bool:
    return any(event.get("event") == "acknowledged" for event in run.events)


def read_idle_s() -> float:
    """Return the mean idle time of the pinned cores."""
    names = {f"cpu{core}" for core in prefix[-1].split(",")}
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    return sum(int(row[4]) + int(row[5]) for row in rows if row[0] in names) / 100 / CORE_COUNT


enter_namespaces()
prefix = pin_to_cores(*range(CORE_COUNT))
cluster = Cluster(scheduler_prefix=prefix)
data, holders = generate_bytes(get_parameter("SIZE_MIB", 6) * MIB), [f"holder-{index}" for index in range(HOLDER_COUNT)]
for name in holders:
    cluster.add_holder(name, prefix=prefix)
offsets = [len(data) * index // HOLDER_COUNT for index in range(HOLDER_COUNT + 1)]
cluster.publish_parts("data@1", data, zip(holders, offsets[:-1], offsets[1:], strict=True))
options = ["--download-limit", get_parameter("WORKER_RATE", "250kB")]
runs: list[Run] = []
for index in range(WORKER_COUNT):
    runs.append(cluster.start_get("data@1", f"output-{index}", data, *options, prefix=prefix))
    if len(runs) % BATCH_SIZE == 0:
        wait_until(lambda: all(is_acknowledged(run) or run.ended_at for run in runs), "acknowledgement of the batch")
active_count = sum(not run.get_summary() for run in runs)
assert active_count > WORKER_COUNT // 2, f"only {active_count} workers are active at the pause"
started_at, idle_s = time.monotonic(), read_idle_s()
for signal_number, duration_s in ((signal.SIGSTOP, get_parameter("PAUSE_S", 14)), (signal.SIGCONT, 10)):
    for name in () if get_parameter("CONTROL", 0) else cluster.schedulers:
        cluster.processes[name].send_signal(signal_number)
    time.sleep(duration_s)
print(f"{active_count} active workers, cores {(read_idle_s() - idle_s) / (time.monotonic() - started_at):.0%} idle")
wait_for_runs(runs, get_parameter("TIMEOUT_S", 300))
sys.exit(int(bool(check_runs("saturated", cluster, runs))))
