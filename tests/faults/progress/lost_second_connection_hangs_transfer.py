"""A fast transfer never resumes after the holder has dropped its second connection.

Trigger: above about 125 MB/s, a worker opens further connections to its source. The path of those flows drops
large packets for 12 s, like one link of a bond with a wrong MTU, and is then intact again.
Expected: the transfer completes soon after the fault has ended.
Failure: no further byte and no report until `--stall-timeout`, although the holder and the path are healthy.
CONTROL=1 applies the same fault to the first connection instead.
"""

import sys
import threading
import time

from harness.packets import drop_packets, restore_packets
from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, run_shell, wait_for_runs
from harness.reports import describe_run, start_stream
from harness.script import IS_CONTROL, get_parameter

FILE_COUNT, TIMEOUT_S = 48, get_parameter("TIMEOUT_S", 75)

enter_namespaces()
cluster, holder_host, worker_host = Cluster(), Host(), Host()
cluster.add_holder("holder", prefix=holder_host.prefix)
source_directory = cluster.directory / "source"
source_directory.mkdir()
(source_directory / "0").write_bytes(generate_bytes(64 * MIB))
for index in range(1, FILE_COUNT):
    (source_directory / str(index)).hardlink_to(source_directory / "0")
cluster.publish_path("data@v1", source_directory, "holder")
cluster.run_command("seal", "data@v1")


def list_local_ports():
    lines = run_shell(f"ss -Htn state established dst {holder_host.address}", worker_host.prefix).splitlines()
    return [line.split()[2].rsplit(":", 1)[1] for line in lines]


holder_host.limit_upload("80mbit")
run = start_stream(cluster, "data@v1", None, prefix=worker_host.prefix)
run.process.stdout.read(MIB)
(first_port,) = list_local_ports()
run_shell("tc qdisc del dev eth0 root", holder_host.prefix)
while len(ports := list_local_ports()) < 2:
    assert run.process.stdout.read(32 * MIB), "the transfer was too slow for a second connection"
further_ports = ", ".join(set(ports) - {first_port})
drop_packets(worker_host.prefix, f"tcp dport {{ {first_port if IS_CONTROL else further_ports} }} meta length > 1400")


def discard_output():
    while run.process.stdout.read(MIB):
        pass


threading.Thread(target=discard_output, daemon=True).start()
time.sleep(12)
restore_packets(worker_host.prefix)
restored_at = time.monotonic()
wait_for_runs([run], TIMEOUT_S)
print(f"after the end of the fault: {describe_run(run, restored_at)}", run.get_summary().get("error") or "")
sys.exit(int(run.get_summary().get("state") != "complete"))
