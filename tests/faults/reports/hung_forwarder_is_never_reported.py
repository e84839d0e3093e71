"""A holder behind a TCP forwarder that has stopped forwarding is never reported.

Trigger: the only holder advertises the port of a forwarder, such as `docker-proxy` or `ssh -R`, which is then paused.
Its kernel still accepts connections, and the holder's heartbeats still reach the schedulers.
Expected: "Ranges whose every holder is unreachable are reported as unavailable within 30 seconds".
CONTROL=1 kills the forwarder instead.
"""

import signal
import subprocess
import sys

from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run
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
forwarder.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
run = cluster.start_get("data@v1", "output", data, prefix=worker_host.prefix)
wait_for_runs([run], get_parameter("TIMEOUT_S", 45))
print(describe_run(run, run.started_at), run.get_summary().get("error"))
sys.exit(int(not any(report["seen_at"] <= run.started_at + 30 for report in run.list_reports())))
