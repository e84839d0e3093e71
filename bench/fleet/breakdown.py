#!/usr/bin/env python3
"""Print where the time of a run of `machine.py` went, as Markdown."""

from __future__ import annotations

import sys

sys.dont_write_bytecode = True

import argparse
import json
import math
from collections import Counter
from pathlib import Path
from statistics import mean, median
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "testbed"))

from summary import compute_percentile
from tasks import PHASES, TASK_STATES
from usage import CPU_STATES, TICKS_PER_S

Record = dict[str, Any]

CRYPTOGRAPHY_S_PER_BYTE = 0.36e-9
"""One core's time to decrypt, verify and encrypt again. See journal/data-plane-cost.md."""


def format_percentiles(values: list[float], *percents: float, precision: int = 2) -> str:
    return " / ".join(f"{compute_percentile(values, p) or 0:.{precision}f}" for p in percents)


def format_counts(counts: list[dict[str, int]]) -> str:
    total = sum(map(Counter, counts), Counter[str]())
    return ", ".join(f"{name} {count}" for name, count in total.most_common(8)) or "none"


def list_times(host: Record, phase: str) -> list[float]:
    """A task that has not finished the phase counts as infinitely late."""
    times_s = (task[PHASES.index(phase)] for task in host["tasks"])
    return [math.inf if time_s is None else time_s for time_s in times_s]


def get_end_time(host: Record) -> float:
    return max(list_times(host, "ended"))


def compute_limits(hosts: list[Record]) -> dict[str, float]:
    """Return the least times of the host with the most work, at the median host's speeds."""
    controls = [host["calibration"] for host in hosts]

    def get_cost(cost_key: str, bytes_key: str) -> float:
        return float(median(c[cost_key] / max(c[bytes_key], 1) for c in controls))

    distinct_bytes = max(host["distinct_bytes"] for host in hosts)
    output_bytes = max(host["output_bytes"] for host in hosts)
    cpu_s = distinct_bytes * (get_cost("tcp_cpu_s", "tcp_bytes") + CRYPTOGRAPHY_S_PER_BYTE)
    cpu_s += output_bytes * get_cost("write_cpu_s", "output_bytes")
    return {
        "link": distinct_bytes * get_cost("tcp_s", "tcp_bytes"),
        "disk": output_bytes * get_cost("write_s", "output_bytes"),
        "CPU": cpu_s / hosts[0]["core_count"],
    }


def format_time_shares(machines: list[Record], end_s: float) -> str:
    """Attribute a host's idle time to what its tasks wait for, in proportion to their numbers."""
    shares: dict[str, float] = dict.fromkeys(CPU_STATES, 0.0)
    for machine in machines:
        for _, ticks, _, counts, *_ in (s for s in machine["samples"] if s[0] <= end_s):
            for state, tick_count in zip(CPU_STATES, ticks, strict=True):
                shares[state] += 0 if state == "idle" and any(counts) else tick_count
            for state, count in zip(TASK_STATES, counts, strict=True):
                key = f"waiting for {state}"
                shares[key] = shares.get(key, 0) + ticks[-1] * count / max(sum(counts), 1)
    total = sum(shares.values())
    return ", ".join(f"{key} {value / total:.0%}" for key, value in shares.items() if value)


def sum_link_bytes(machine: Record, direction: int) -> float:
    return float(sum(sample[2][direction] for sample in machine["samples"]) * 1e6)


def sum_cpu_times(host: Record) -> tuple[float, float]:
    """Return the CPU seconds of the host and of its agent, until its last task has ended."""
    end_s = get_end_time(host)
    samples = [sample for sample in host["samples"] if sample[0] - 1 < end_s]
    busy_ticks, agent_ticks = sum(sum(s[1][:2]) for s in samples), sum(s[4] for s in samples)
    return busy_ticks / TICKS_PER_S, agent_ticks / TICKS_PER_S


def describe_hosts(hosts: list[Record]) -> str:
    controls = [host["calibration"] for host in hosts]
    copies = [sum_link_bytes(h, 0) / h["distinct_bytes"] for h in hosts]
    stolen_s = [sum(s[1][CPU_STATES.index("stolen")] for s in h["samples"]) for h in hosts]
    return (
        f"{mean(h['distinct_bytes'] for h in hosts) / 1e9:.2f} GB distinct;"
        f" {mean(copies):.2f} link copies;"
        f" {mean(sum_link_bytes(host, 1) for host in hosts) / 1e9:.2f} GB sent;"
        f" plain TCP {mean(c['tcp_bytes'] / c['tcp_s'] for c in controls) / 1e6:.0f} MB/s;"
        f" plain writes {mean(c['write_s'] for c in controls):.1f} s;"
        f" {mean(stolen_s) / TICKS_PER_S:.1f} s stolen"
    )


def describe_scheduler(scheduler: Record, end_s: float) -> str:
    samples = [sample for sample in scheduler["samples"] if sample[0] <= end_s]
    total, busiest = (sum(s[i] for s in samples) / TICKS_PER_S / samples[-1][0] for i in (4, 5))
    return f"{total:.2f} cores, {busiest:.0%}"


def build_rows(machines: list[Record]) -> dict[str, str]:
    hosts = sorted((m for m in machines if m["role"] == "host"), key=get_end_time)
    holders, schedulers = ([m for m in machines if m["role"] == r] for r in ("holder", "scheduler"))
    limits, end_times_s = compute_limits(hosts), list(map(get_end_time, hosts))
    bulk_end_s = compute_percentile(end_times_s, 90) or math.inf
    waits_s = [time_s for host in hosts for time_s in list_times(host, "ended")]
    small_reads = [read for host in hosts for read in host["small_reads"]]
    small_reads_s = [s if outcome == "correct" else math.inf for _, s, outcome in small_reads]
    holder_gb = [sum_link_bytes(holder, 1) / 1e9 for holder in holders]
    host_gb = sum(sum_link_bytes(host, 1) for host in hosts) / 1e9
    statuses = schedulers[0]["statuses"]
    return {
        "Hosts, tasks, holders": f"{len(hosts)}, {len(waits_s)}, {len(holders)}",
        "Limits, s": ", ".join(f"{name} {value:.1f}" for name, value in limits.items()),
        "Makespan, s; over the limit": (
            f"{end_times_s[-1]:.1f}; {end_times_s[-1] / max(limits.values()):.2f}"
        ),
        "The median host, s; over the limit": (
            f"{median(end_times_s):.1f}; {median(end_times_s) / max(limits.values()):.2f}"
        ),
        **{
            f"Hosts with all tasks past `{phase}`, s: 50% / 90% / 99% / last": format_percentiles(
                [max(list_times(host, phase)) for host in hosts], 50, 90, 99, 100
            )
            for phase in PHASES
        },
        "One task, s: p50 / p99": format_percentiles(waits_s, 50, 99),
        "One small read, s: p50 / p99": format_percentiles(small_reads_s, 50, 99),
        "Small reads": format_counts([Counter(outcome for *_, outcome in small_reads)]),
        "Sent by holders; by hosts, GB": f"{sum(holder_gb):.0f}; {host_gb:.0f}",
        "By the busiest holder; by the median one, GB; their ratio": (
            f"{max(holder_gb):.1f}; {median(holder_gb):.1f};"
            f" {max(holder_gb) / median(holder_gb):.2f}"
        ),
        "CPU s of the median host until its end; of its agent": "; ".join(
            f"{median(values):.1f}" for values in zip(*map(sum_cpu_times, hosts), strict=True)
        ),
        "Hosts' cores up to the 90%": format_time_shares(hosts, bulk_end_s),
        "Holders' cores up to the 90%": format_time_shares(holders, bulk_end_s),
        "Each scheduler, and its busiest thread": "; ".join(
            describe_scheduler(scheduler, bulk_end_s) for scheduler in schedulers
        ),
        "All hosts": describe_hosts(hosts),
        "The last 3%": describe_hosts(hosts[-math.ceil(len(hosts) * 0.03) :]),
        "Their cores": format_time_shares(hosts[-math.ceil(len(hosts) * 0.03) :], end_times_s[-1]),
        "Events": format_counts([host["events"] for host in hosts]),
        "First reports of unavailable bytes, s: p50 / last": format_percentiles(
            [time_s for host in hosts for time_s in host["reports_s"]], 50, 100
        ),
        "Statuses; without a leader; the slowest, s": (
            f"{len(statuses)}; {sum(leader is None for _, leader, *_ in statuses)};"
            f" {max((duration_s for duration_s, *_ in statuses), default=0)}"
        ),
        "Peak MB of a scheduler; a node; an agent": "; ".join(
            str(max(m["peak_mb"] or 0 for m in group)) for group in (schedulers, holders, hosts)
        ),
        "Warnings": format_counts([machine["warnings"] for machine in machines]),
        "An error": next((error for host in hosts for error in host["errors"]), "none"),
    }


def load_records(directories: list[Path], label: str) -> list[Record]:
    records = []
    for directory in directories:
        if not (directory / f"{label}.json").exists():
            print(f"warning: {directory} has no record of {label}", file=sys.stderr)
            continue
        records.append(json.loads((directory / f"{label}.json").read_text()))
        if records[-1]["role"] == "host":
            records[-1]["calibration"] = json.loads((directory / "calibration.json").read_text())
    return sorted(records, key=lambda record: record["index"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, help="each machine's records")
    parser.add_argument("--labels", nargs="+", default=["run"], help="one column for each")
    arguments = parser.parse_args()
    columns = [build_rows(load_records(arguments.directories, x)) for x in arguments.labels]
    print(f"| | {' | '.join(arguments.labels)} |\n|{'---|' * (len(columns) + 1)}")
    for name in columns[0]:
        print(f"| {name} | {' | '.join(column[name] for column in columns)} |")


if __name__ == "__main__":
    main()
