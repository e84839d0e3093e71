"""A node never again opens a tunnel through a distant follower whose tunnel was once silent.

Trigger: the only holder is cut off from the leader and one follower. It uses a tunnel through the other follower, with a
round trip of twice DELAY_MS. That path fails for 6 s. CONTROL=1 leaves that failure out.
Expected: a publication on that holder succeeds through the distant follower.
"""

import asyncio
import contextlib
import threading
import time

from harness.packets import set_input_rules
from harness.recorder import BRIDGE_ADDRESS, Host, enter_namespaces, generate_bytes
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster, host, delay_s = SchedulerCluster(has_hosts=True), Host(), get_parameter("DELAY_MS", 140) / 1000
leader = cluster.get_leader()
near, distant = (name for name in cluster.schedulers if name != leader)


async def forward_bytes(reader, writer):
    with contextlib.suppress(OSError):
        while chunk := await reader.read(65536):
            loop.call_later(delay_s, lambda chunk=chunk: writer.is_closing() or writer.write(chunk))
    loop.call_later(delay_s, writer.close)


async def handle_connection(reader, writer):
    # The TCP handshake takes one round trip.
    await asyncio.sleep(2 * delay_s)
    target_reader, target_writer = await asyncio.open_connection(*cluster.addresses[distant].split(":"))
    await asyncio.gather(forward_bytes(reader, target_writer), forward_bytes(target_reader, writer))


def block_replicas(*names):
    """Cut the holder off from the replicas `names`. It reaches the distant one only through the proxy."""
    rules = [f"ip saddr {cluster.hosts[name].address} drop" for name in {*names, distant}]
    set_input_rules(host, *rules, *["tcp sport 7500 drop"] * (distant in names))
    for name in (leader, near):
        set_input_rules(cluster.hosts[name], *[f"ip saddr {host.address} drop"] * (name in names))


loop = asyncio.new_event_loop()
server = loop.run_until_complete(asyncio.start_server(handle_connection, BRIDGE_ADDRESS, 7500))
threading.Thread(target=loop.run_forever, daemon=True).start()
config = cluster.config.with_name("node.toml")
config.write_text(config.read_text().replace(cluster.addresses[distant], f"{BRIDGE_ADDRESS}:7500"))
block_replicas()
cluster.add_holder("holder", prefix=host.prefix)
path = cluster.publish_file("ocean@v1", generate_bytes(1000), "holder")
time.sleep(3)
for followers, duration_s in (([near], 25), ([near] if IS_CONTROL else [near, distant], 6), ([near], 40)):
    block_replicas(leader, *followers)
    time.sleep(duration_s)
    print("without", followers, "is_alive", cluster.get_status()["nodes"][0]["is_alive"])
assert cluster.get_leader() == leader, "the leader has changed"
result = cluster.run_command("publish", "ocean@v2", path, "--node", cluster.directory / "holder", check=False)
exit_with_verdict(result.returncode != 0, f"publish exits with {result.returncode}: {result.stderr}")
