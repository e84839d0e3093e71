"""A client that is cut off from the leader repeats a lossy follower if the healthy one has a longer round trip.

Trigger: one host cannot reach the leader, and packets above 1,400 bytes are dropped between it and the first follower.
A proxy delays each direction to the other follower by DELAY_MS. CONTROL=1 drops all packets of the first follower.
Expected: `ls` exits with 0 through the other follower.
"""

import asyncio
import contextlib
import threading

from harness.packets import set_input_rules
from harness.recorder import BRIDGE_ADDRESS, Host, enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster, host, delay_s = SchedulerCluster(has_hosts=True), Host(), get_parameter("DELAY_MS", 125) / 1000
cluster.add_holder("holder")
source = cluster.directory / "source"
source.mkdir()
for index in range(200):
    (source / f"thetao-{index}.nc").write_bytes(generate_bytes(100, index))
cluster.publish_path("ocean@v1", source, "holder")
cluster.run_command("seal", "ocean@v1")
leader = cluster.get_leader()
lossy, healthy = (name for name in cluster.schedulers if name != leader)


async def forward_bytes(reader, writer):
    with contextlib.suppress(OSError):
        while chunk := await reader.read(65536):
            loop.call_later(delay_s, lambda chunk=chunk: writer.is_closing() or writer.write(chunk))
    loop.call_later(delay_s, writer.close)


async def handle_connection(reader, writer):
    target_reader, target_writer = await asyncio.open_connection(*cluster.addresses[healthy].split(":"))
    await asyncio.gather(forward_bytes(reader, target_writer), forward_bytes(target_reader, writer))


loop = asyncio.new_event_loop()
server = loop.run_until_complete(asyncio.start_server(handle_connection, BRIDGE_ADDRESS, 7500))
threading.Thread(target=loop.run_forever, daemon=True).start()
cluster.config.write_text(cluster.config.read_text().replace(cluster.addresses[healthy], f"{BRIDGE_ADDRESS}:7500"))
rule = f"meta length > {0 if IS_CONTROL else 1400} drop"
set_input_rules(host, f"ip saddr {cluster.hosts[leader].address} drop", f"ip saddr {cluster.hosts[lossy].address} {rule}")
set_input_rules(cluster.hosts[lossy], f"ip saddr {host.address} {rule}")
commands = [cluster.start_command("ls", "ocean@v1", prefix=[*host.prefix, "timeout", "-sKILL", "70"]) for _ in range(6)]
for command in commands:
    print(repr(command.communicate()[0][-100:]))
exit_with_verdict(any(x.returncode for x in commands), f"statuses {[x.returncode for x in commands]}")
