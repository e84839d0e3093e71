"""With host names and a dead first nameserver, no replica can connect to another.

Every lookup succeeds after glibc's default of 5 s. SCENARIO is `outage` (default: the schedulers' ports drop
packets for 8 s), `leader_pause` (8 s) or `leader_restart`.
CONTROL=1 keeps the first nameserver alive. Both nameservers are mocks in the script's own network namespace.
"""

import os
import socket
import struct
import threading
import time

from harness import recorder
from harness.recorder import MIB, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import StorageCluster

recorder.enter_namespaces()
dead_addresses = set()


def serve_names(address):
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((address, 53))
    while True:
        query, client = server.recvfrom(512)
        if address in dead_addresses:
            continue
        question = query[12 : query.index(0, 12) + 5]
        is_ipv4 = question[-4:-2] == b"\0\1"
        answer = struct.pack(">3HIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton("10.88.0.1")
        server.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, is_ipv4, 0, 0) + question + answer * is_ipv4, client)


for address in ("127.0.53.1", "127.0.53.2"):
    threading.Thread(target=serve_names, args=[address], daemon=True).start()
with recorder.tempfile.NamedTemporaryFile("w") as file:
    print("nameserver 127.0.53.1\nnameserver 127.0.53.2", file=file, flush=True)
    run_shell(f"mount --make-rprivate /; mount --bind {file.name} /etc/resolv.conf")
recorder.BRIDGE_ADDRESS = "schedulers.cep.test"
cluster = StorageCluster(3)
cluster.add_nodes("holder")
data = generate_bytes(MIB)
cluster.publish_file("ocean@v1", data, "holder")
assert cluster.download_file("ocean@v1", data) == 0
named_config, numeric_config = cluster.config, cluster.config.with_name("numeric.toml")
numeric_config.write_text(named_config.read_text().replace("schedulers.cep.test", "10.88.0.1"))


def print_states(label, config):
    cluster.config = config
    status = cluster.get_status()
    print(f"{label}: leader {status.get('leader')},", [entry.get("state") for entry in status["schedulers"]])
    cluster.config = named_config
    return sorted(entry.get("state") for entry in status["schedulers"])


leader = cluster.get_leader()
if not IS_CONTROL:
    dead_addresses.add("127.0.53.1")
started_at = time.monotonic()
socket.getaddrinfo("schedulers.cep.test", 7400)
print(f"a lookup succeeds after {time.monotonic() - started_at:.1f} s")
print_states("status by name, before any restart", named_config)
statuses = [cluster.download_file("ocean@v1", data)]
scenario = os.environ.get("SCENARIO", "outage")
if scenario == "leader_restart":
    cluster.kill_server(leader)
    cluster.start_server(leader)
elif scenario == "leader_pause":
    cluster.processes[leader].send_signal(recorder.signal.SIGSTOP)
    time.sleep(8)
    cluster.processes[leader].send_signal(recorder.signal.SIGCONT)
else:
    run_shell(
        "nft add table inet outage; nft add chain inet outage input '{ type filter hook input priority 0; }';"
        "nft add rule inet outage input tcp dport 7400-7402 drop; sleep 8; nft delete table inet outage"
    )
time.sleep(15 if IS_CONTROL else 45)
states = print_states("status by IP address", numeric_config)
statuses.append(cluster.download_file("ocean@v1", data))
exit_with_verdict(
    states != ["follower", "follower", "leader"] or any(statuses), "all replicas run and all names resolve, but they do not connect"
)
