"""Inspects the reports and other JSON lines of runs, and starts streams."""

import json
import subprocess
import threading
import time

from harness.recorder import BINARY, Run, wait_until


def count_reported_bytes(event):
    return sum(entry["length"] for entry in event.get("unavailable") or [])


def list_events(run, name):
    return [event for event in run.events if event.get("event") == name]


def wait_for_acknowledgements(runs):
    wait_until(lambda: all(list_events(run, "acknowledged") for run in runs), "acknowledgement")


def sleep_until(deadline):
    time.sleep(max(0, deadline - time.monotonic()))


def describe_run(run, origin):
    """Return the reports, the stalls and the last line of `run`, with times since `origin`."""
    reports = list_events(run, "unavailable")
    shown = reports if len(reports) <= 6 else reports[:3] + reports[-3:]
    parts = [
        f"{x['seen_at'] - origin:.1f} s: {count_reported_bytes(x)} bytes"
        f" {sorted({entry['reason'] for entry in x['unavailable']})}"
        for x in shown
    ]
    stalls = [x["reason"] for x in list_events(run, "stalled")]
    summary = run.get_summary()
    outcome = f"{summary['state']} at {summary['seen_at'] - origin:.1f} s" if summary else "still running"
    return (
        f"{outcome}, received {run.get_maximum('received_bytes')} of {run.get_maximum('requested_bytes')},"
        f" {len(reports)} reports {parts}, {len(stalls)} stalls {sorted(set(stalls))}"
    )


def is_cut_off_in_time(run: Run, stall_timeout_s: float) -> bool:
    """Return whether `run` has reported all its bytes in time, never as confirmed, and has ended at its stall timeout."""
    summary = run.get_summary()
    if summary.get("state") != "retry" or any(event.get("confirmed") for event in run.events):
        return False
    acknowledged_at = list_events(run, "acknowledged")[0]["seen_at"]
    reports = [event for event in run.list_reports() if count_reported_bytes(event) == summary["requested_bytes"]]
    return (
        summary in reports
        and reports[0]["seen_at"] <= acknowledged_at + 30
        and summary["seen_at"] <= acknowledged_at + stall_timeout_s + 10
    )


def start_stream(cluster, version, expected, *options, prefix=()):
    """Start `cep get --output -`. The caller reads the bytes from `run.process.stdout`."""
    command = [*prefix, BINARY, "get", version, "--config", cluster.config, "-o", "-", "--json", *options]
    process = subprocess.Popen([str(x) for x in command], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    run = Run(process, None, expected)

    def record_events():
        for line in process.stderr:
            if line.startswith(b"{"):
                run.events.append({**json.loads(line), "seen_at": time.monotonic()})
        run.ended_at = time.monotonic()

    threading.Thread(target=record_events, daemon=True).start()
    cluster.runs.append(run)
    return run
