"""A killed, paused or replaced agent must not restart the 30 s of its tasks.

Trigger: each host has a download of two versions through its agent. The holder of one is killed, and the hosts are cut off
from that of the other. Each agent then has another fault, before or just after it would suspect the holders.
CONTROL=1 leaves the agents alone.
Expected: each task reports its range within 30 s. That of the dead holder exits with 3, and the other is not confirmed.
"""

import os
import signal
import threading
import time
from pathlib import Path

from harness.downloads import publish_files, start_cluster
from harness.recorder import BINARY, MIB, Host, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict

# The signal, the seconds at which the host's agent gets it, and the value of CEP_AGENT.
FAULTS = [
    (signal.SIGKILL, [], ""),
    (signal.SIGKILL, [7], ""),
    (signal.SIGSTOP, [0.5], ""),
    (signal.SIGSTOP, [8], ""),
    (signal.SIGKILL, [7.5], "start"),
    (signal.SIGKILL, [6, 12, 18], "start"),
]


def find_agent(host):
    namespace = os.stat(f"/proc/{host.process.pid}/ns/net").st_ino
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if b"\0agent\0" in (process / "cmdline").read_bytes() and (process / "ns/net").stat().st_ino == namespace:
                return int(process.name)
        except OSError:
            pass
    return None


def signal_agent(host, number):
    if (agent := find_agent(host)) and not IS_CONTROL:
        os.kill(agent, number)


cluster, remote = start_cluster(), Host()
cluster.add_holder("remote", prefix=remote.prefix)
publish_files(cluster, "dead@v1", {"a": generate_bytes(30 * MIB, 1)})
publish_files(cluster, "remote@v1", {"a": generate_bytes(30 * MIB, 2)}, "remote")
hosts, runs = [Host() for _ in FAULTS], {}
for index, (host, (_, _, mode)) in enumerate(zip(hosts, FAULTS, strict=True)):
    if not mode:
        cluster.commands[f"agent-{index}"] = [*host.prefix, BINARY, "agent", "--config", cluster.config]
        cluster.start_server(f"agent-{index}")
        wait_until(lambda host=host: "cep-agent/" in Path(f"/proc/{host.process.pid}/net/unix").read_text(), "agent")
    for version in ("dead@v1", "remote@v1"):
        # Without relays, each host depends on the holders alone.
        prefix = [*host.prefix, "env", f"CEP_AGENT={mode}", "CEP_NO_RELAY=1"]
        runs[index, version] = cluster.start_get(version, f"{index}-{version}", b"", "--download-limit=200kB", prefix=prefix)
wait_until(lambda: all(run.get_maximum("agent_bytes") for run in runs.values()), "bytes from the agents")

lost_at = time.monotonic()
cluster.kill_server("holder-0")
for host, (number, times, _) in zip(hosts, FAULTS, strict=True):
    host.partition_from(remote)
    for time_s in times:
        threading.Timer(lost_at + time_s - time.monotonic(), signal_agent, (host, number)).start()


def has_answer(version, run):
    return run.ended_at if version == "dead@v1" else run.list_reports()


while time.monotonic() < lost_at + 50 and not all(has_answer(version, run) for (_, version), run in runs.items()):
    time.sleep(0.2)
failures = []
for (index, version), run in runs.items():
    reports = run.list_reports()
    report_s = reports[0]["seen_at"] - lost_at if reports else float("inf")
    has_verdict = run.process.poll() == 3 if version == "dead@v1" else not any(x["confirmed"] for x in reports)
    print(f"{FAULTS[index]} {version}: report after {report_s:.1f} s, exit status {run.process.poll()}")
    if not (8 <= report_s <= 30 and has_verdict):
        failures.append((FAULTS[index], version))
exit_with_verdict(bool(failures), f"wrong or late reports: {failures}")
