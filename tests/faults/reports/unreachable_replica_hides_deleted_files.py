"""A file is not reported if one replica has lost it and the other is unreachable, but attached to the leader.

Trigger: two holders have 200 files. The second has lost one before the request. The data port of the first drops
all packets, as if its data network were down; it still reaches the schedulers. The worker tries it at once.
Expected: a stream reports that file within 30 s, "also beyond the window". MODE=download runs a slow download.
CONTROL=1 cuts the first holder off from the schedulers too.
"""

import sys
import time

from harness.packets import drop_packets
from harness.recorder import MIB, Cluster, Host, enter_namespaces, run_shell, wait_for_runs
from harness.reports import count_reported_bytes, describe_run, start_stream
from harness.scale import add_holders
from harness.script import IS_CONTROL, get_parameter

FILE_COUNT = 200

enter_namespaces()
cluster, hosts, worker_host = Cluster(), {"first": Host(), "second": Host()}, Host()
for name, host in hosts.items():
    add_holders(cluster, [name], "--listen=0.0.0.0:7100", prefix=host.prefix)
    directory = cluster.directory / f"{name}.files"
    directory.mkdir()
    for index in range(FILE_COUNT):
        with open(directory / f"{index:03}", "wb") as file:
            file.truncate(MIB)
    cluster.publish_path("data@v1", directory, name, "--as=tree")
cluster.run_command("seal", "data@v1")
(cluster.directory / "second.files" / "190").unlink()
drop_packets(hosts["first"].prefix, "iif eth0" if IS_CONTROL else f"ip saddr {worker_host.address} counter", "tcp dport 7100")
time.sleep(5)
if get_parameter("MODE", "stream") == "stream":
    run = start_stream(cluster, "data@v1", b"", "--window=64MiB", prefix=worker_host.prefix)
else:
    run = cluster.start_get("data@v1", "output", b"", "--download-limit=1MB", prefix=worker_host.prefix)
wait_for_runs([run], get_parameter("TIMEOUT_S", 40))
print(describe_run(run, run.started_at))
assert "packets 0 " not in run_shell("nft list ruleset", hosts["first"].prefix), "the worker has not tried the first holder"
reports = [x for x in run.list_reports() if x["seen_at"] <= run.started_at + 30]
sys.exit(int(MIB not in map(count_reported_bytes, reports)))
