"""A task that leaves its agent repeats the agent's whole search for faulty paths, and reports after more than 30 s.

Trigger: a file has REPLICA_COUNT holders. The path from all nodes to a worker's host drops frames above 4,000 bytes,
as after a wrong MTU. The host has an agent. HOST_COUNT such hosts each download a version of their own.
Expected: each task reports its range within 30 s of its acknowledgement. CONTROL=1 starts no agent.
"""

import time
from pathlib import Path

from harness import packets, recorder, reports, script, storage

REPLICA_COUNT = script.get_parameter("REPLICA_COUNT", 3)
HOST_COUNT = script.get_parameter("HOST_COUNT", 6)


def create_jumbo_host():
    host = recorder.Host()
    recorder.run_shell(f"ip link set {host.device} mtu 9000")
    recorder.run_shell("ip link set eth0 mtu 9000", host.prefix)
    return host


def find_violations():
    recorder.enter_namespaces()
    cluster = storage.StorageCluster(1)
    holders = [f"holder-{index}" for index in range(REPLICA_COUNT)]
    for holder in holders:
        cluster.add_holder(holder, prefix=create_jumbo_host().prefix)
    data = recorder.generate_bytes(8 * recorder.MIB)
    hosts = {f"data{index}@v1": create_jumbo_host() for index in range(HOST_COUNT)}
    for version, host in hosts.items():
        cluster.publish_file(version, data, *holders)
        packets.set_input_rules(host, f"ip saddr != {recorder.BRIDGE_ADDRESS} meta length > 4000 drop")
        if not script.IS_CONTROL:
            cluster.commands[f"agent-{version}"] = [*host.prefix, recorder.BINARY, "agent", "--config", cluster.config]
            cluster.start_server(f"agent-{version}")
            sockets = Path(f"/proc/{host.process.pid}/net/unix")
            recorder.wait_until(lambda sockets=sockets: "cep-agent/" in sockets.read_text(), "agent")
    runs = [cluster.start_get(version, version, data, prefix=host.prefix) for version, host in hosts.items()]
    reports.wait_for_acknowledgements(runs)
    deadline = time.monotonic() + 70
    while time.monotonic() < deadline and not all(run.list_reports() for run in runs):
        time.sleep(0.2)
    assert not any(run.get_maximum("received_bytes") for run in runs), "the path passes payload"
    delays_s = []
    for run in runs:
        reported_at = min((event["seen_at"] for event in run.list_reports()), default=time.monotonic())
        delays_s.append(round(reported_at - reports.list_events(run, "acknowledged")[0]["seen_at"], 1))
    print(f"seconds until the reports: {delays_s}")
    if max(delays_s) > 30:
        for run in runs:
            print(reports.describe_run(run, run.started_at), run.events[-2:])
        yield f"{sum(delay_s > 30 for delay_s in delays_s)} of {len(runs)} tasks have reported after more than 30 s"


script.run_reproduction(find_violations)
