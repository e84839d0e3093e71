"""A healthy holder behind a slow multiplexing tunnel must not be taken for a dead one.

Trigger: the only holder advertises a forwarder that sends the responses of all connections through one FIFO queue
of BYTES_PER_S, as `ssh -R` does. It drops nothing and never pauses. 64 workers request disjoint ranges.
MODE=python runs `Client.read` in 64 processes.
Expected: every request completes: "Slowness alone never ends a request". A worker may report the holder only after 20 s
in which the forwarder has sent it no byte. Such a report is never confirmed, and is withdrawn.
CONTROL=1 gives the tunnel 5 MB/s.
"""

import collections
import re
import subprocess
import sys

from harness.packet_record import PacketRecord, count_report_violations
from harness.recorder import Cluster, Host, check_runs, enter_namespaces, generate_bytes, pin_to_cores, run_shell, wait_for_runs
from harness.reports import describe_run
from harness.scale import add_holders
from harness.script import IS_CONTROL, PYTHON, get_parameter

WORKER_COUNT, RANGE_BYTES = get_parameter("WORKER_COUNT", 64), get_parameter("RANGE_BYTES", 128 << 10)
BYTES_PER_S = 5_000_000 if IS_CONTROL else get_parameter("BYTES_PER_S", 50_000)
TUNNEL = """
import asyncio, contextlib, sys

async def send_responses(queue):
    while True:
        writer, block = await queue.get()
        await asyncio.sleep(len(block) / int(sys.argv[2]))
        writer.write(block) if block else writer.close()

async def copy_requests(reader, writer):
    with contextlib.suppress(OSError):
        while block := await reader.read(16384):
            writer.write(block)
    writer.close()

async def queue_responses(reader, writer, queue):
    with contextlib.suppress(OSError):
        while block := await reader.read(16384):
            queue.put_nowait((writer, block))
    queue.put_nowait((writer, b""))

async def run_server():
    queue = asyncio.Queue()
    async def forward_connection(reader, writer):
        target_reader, target_writer = await asyncio.open_connection(sys.argv[1], 7500)
        await asyncio.gather(copy_requests(reader, target_writer), queue_responses(target_reader, writer, queue))
    async with await asyncio.start_server(forward_connection, "0.0.0.0", 7500, backlog=4096):
        await send_responses(queue)

asyncio.run(run_server())
"""
READER = """
import cep, sys
try:
    cep.Client(sys.argv[1]).read("cep://data@v1/a", int(sys.argv[2]), int(sys.argv[3]))
    print("complete")
except cep.CepError as error:
    print(type(error).__name__, error, sep="\\n")
"""

enter_namespaces()
cluster, data, holder_host, tunnel_host = Cluster(), generate_bytes(WORKER_COUNT * RANGE_BYTES), Host(), Host()
command = [*tunnel_host.prefix, sys.executable, "-c", TUNNEL, holder_host.address, str(BYTES_PER_S)]
tunnel = subprocess.Popen(command, stderr=subprocess.DEVNULL)
add_holders(cluster, ["holder"], "--listen=0.0.0.0:7500", f"--advertise={tunnel_host.address}:7500", prefix=holder_host.prefix)
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
offsets, prefix = range(0, len(data), RANGE_BYTES), pin_to_cores(-1, -2, -3)
if get_parameter("MODE", "get") == "python":
    command = [*prefix, PYTHON, "-c", READER, cluster.config]
    readers = [
        subprocess.Popen([*command, str(x), str(x + RANGE_BYTES)], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        for x in offsets
    ]
    results = [reader.communicate(timeout=400)[0].splitlines() for reader in readers]
    print(dict(collections.Counter(lines[0] for lines in results)), min(results))
    has_violation = any(lines != ["complete"] for lines in results)
else:
    # The workers share an address. Each has a group ID of its own, by which the kernel records its ports.
    run_shell(
        "nft add table inet record; nft add set inet record ports '{ typeof meta skgid . tcp sport; flags dynamic; }';"
        "nft add chain inet record output '{ type filter hook output priority 0; }';"
        f"nft add rule inet record output 'ip daddr {tunnel_host.address} add @ports {{ meta skgid . tcp sport }}'"
    )
    record, runs = PacketRecord(tunnel_host.address), []
    for index, offset in enumerate(offsets):
        options = [f"output-{offset}", data[offset : offset + RANGE_BYTES], f"--range={offset}:{RANGE_BYTES}"]
        runs.append(cluster.start_get("data@v1", *options, prefix=[*prefix, "setpriv", f"--regid={index + 1}", "--keep-groups"]))
    wait_for_runs(runs, 300)
    violations, packets = check_runs("slow tunnel", cluster, runs), record.list_packets()
    ports = collections.defaultdict(set)
    for group_id, port in re.findall(r"(\d+) \. (\d+)", run_shell("nft --numeric list set inet record ports")):
        ports[int(group_id) - 1].add(int(port))
    # Packets without payload come from the forwarder's kernel, and not from the holder.
    packet_times = [[x.time for x in packets if x.payload_bytes and x.port in ports[index]] for index in range(len(runs))]
    violations["false_report"] = count_report_violations(runs, packet_times)
    has_violation = violations.total() > 0
    for run in [run for run in runs if run.list_reports()][:2]:
        print(describe_run(run, run.started_at))
assert tunnel.poll() is None, "the tunnel has exited"
sys.exit(int(has_violation))
