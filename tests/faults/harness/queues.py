"""A throttled holder, for which most workers are queued. Needs root."""

import time

from harness.recorder import Cluster, Host, Run, generate_bytes, run_shell
from harness.reports import count_reported_bytes, list_events
from harness.script import IS_CONTROL

WORKER_COUNT, WORKER_HOST_COUNT, RANGE_BYTES, LINK_BYTES_PER_S = 64, 4, 400_000, 30_000
REPORT_LIMIT_S = 30
FILES = {name: generate_bytes(WORKER_COUNT // 2 * RANGE_BYTES, seed) for seed, name in enumerate("ab")}


def add_slow_holder(cluster: Cluster) -> None:
    host = Host()
    cluster.add_holder("holder", prefix=host.prefix)
    limit_uplink(host)


def limit_uplink(host: Host) -> None:
    run_shell(f"tc qdisc replace dev eth0 root tbf rate {LINK_BYTES_PER_S * 8}bit burst 4k limit 64M", host.prefix)


def start_queued_workers(cluster: Cluster, *options: str) -> dict[str, list[Run]]:
    """Request disjoint ranges of each of `FILES` in `data@1`, and wait until most workers are queued."""
    hosts, runs = [Host() for _ in range(WORKER_HOST_COUNT)], {name: [] for name in FILES}
    for index in range(WORKER_COUNT):
        name, start = "ab"[index % 2], index // 2 * RANGE_BYTES
        expected, prefix = FILES[name][start : start + RANGE_BYTES], hosts[index % WORKER_HOST_COUNT].prefix
        arguments = [name, f"--range={start}:{RANGE_BYTES}", *options]
        runs[name].append(cluster.start_get("data@1", f"output-{index}", expected, *arguments, prefix=prefix))
    time.sleep(45)
    queued_count = sum(any(x["reason"] == "queued" for x in list_events(run, "stalled")) for run in cluster.runs)
    assert queued_count > WORKER_COUNT // 2, f"only {queued_count} workers are queued"
    return {name: [run for run in group if not run.get_summary()] for name, group in runs.items()}


def count_violations(affected: list[Run], unaffected: list[Run], origin: float) -> int:
    """Count the `affected` runs without a timely report of all that they lack, and the others with any report."""
    if IS_CONTROL:
        affected, unaffected = [], affected + unaffected
    delays_s = []
    for run in affected:
        missing_bytes = RANGE_BYTES - run.get_maximum("received_bytes")
        times = [x["seen_at"] for x in run.list_reports() if count_reported_bytes(x) >= missing_bytes]
        delays_s += [round(min(times, default=float("inf")) - origin, 1)] if missing_bytes else []
    false_count = sum(bool(run.list_reports()) for run in unaffected)
    print(f"reports after {sorted(delays_s)} s; {false_count} of {len(unaffected)} other workers have a report")
    return sum(delay_s > REPORT_LIMIT_S for delay_s in delays_s) + false_count
