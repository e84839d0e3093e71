"""One short pause of a holder behind a paused forwarder delays its report, or withdraws it.

Trigger: the only holder advertises a TCP forwarder, which is paused. PAUSE_AT_S after the request's start, the holder
is paused for 1.5 s.
Expected: a report within 30 s, which stays while no byte can arrive.
CONTROL=1 leaves out the pause of the holder.
"""

import signal
import subprocess
import sys
import time

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run, list_events
from harness.scale import add_holders
from harness.script import IS_CONTROL, get_parameter

FORWARDER = """
import asyncio, sys

async def copy_bytes(reader, writer):
    try:
        while block := await reader.read(65536):
            writer.write(block)
            await writer.drain()
    finally:
        writer.close()

async def forward_connection(reader, writer):
    target_reader, target_writer = await asyncio.open_connection(sys.argv[1], 7500)
    await asyncio.gather(copy_bytes(reader, target_writer), copy_bytes(target_reader, writer), return_exceptions=True)

async def run_server():
    await (await asyncio.start_server(forward_connection, "0.0.0.0", 7500, backlog=4096)).serve_forever()

asyncio.run(run_server())
"""

enter_namespaces()
cluster, data = Cluster(), generate_bytes(MIB)
holder_host, forwarder_host, worker_host = Host(), Host(), Host()
forwarder = subprocess.Popen([*forwarder_host.prefix, sys.executable, "-c", FORWARDER, holder_host.address])
options = ["--listen=0.0.0.0:7500", f"--advertise={forwarder_host.address}:7500"]
add_holders(cluster, ["holder"], *options, prefix=holder_host.prefix)
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
first_run = cluster.start_get("data@v1", "first", data, prefix=worker_host.prefix)
assert first_run.process.wait(30) == 0, "the download through the forwarder has failed"
forwarder.send_signal(signal.SIGSTOP)
run = cluster.start_get("data@v1", "second", data, prefix=worker_host.prefix)
time.sleep(get_parameter("PAUSE_AT_S", 13))
if not IS_CONTROL:
    cluster.processes["holder"].send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    cluster.processes["holder"].send_signal(signal.SIGCONT)
wait_for_runs([run], 40)
print(describe_run(run, run.started_at))
reports = list_events(run, "unavailable")
sys.exit(int(len(reports) != 1 or reports[0]["seen_at"] > run.started_at + 30))
