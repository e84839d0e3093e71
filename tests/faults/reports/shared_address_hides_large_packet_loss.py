"""A worker whose path drops large packets gets no report while another host behind the same NAT downloads.

Trigger: two hosts reach the only holder from one translated address. One drops the holder's frames above 4,000 bytes.
The other downloads another version, which saturates the holder's link, so that pings take over 100 ms.
Expected: the worker of the first host reports its bytes within 30 s of its first pull.
Failure: it has no report after 70 s. CONTROL=1 omits the address translation.
"""

import fcntl
import os
import queue
import struct
import sys
import threading
import time

from harness.packets import drop_packets
from harness.recorder import MIB, Cluster, Host, enter_namespaces, generate_bytes, run_shell
from harness.reports import describe_run, sleep_until, start_stream
from harness.script import IS_CONTROL

ONE_WAY_DELAY_S, TUNSETIFF, IFF_TAP, IFF_NO_PI = 0.03, 0x400454CA, 0x2, 0x1000


def open_tap(index):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", f"tap{index}".encode(), IFF_TAP | IFF_NO_PI))
    run_shell(f"ip link set tap{index} mtu 9000 master br{index} up")
    return descriptor


def read_frames(descriptor, frames):
    while frame := os.read(descriptor, 1 << 16):
        frames.put((time.monotonic() + ONE_WAY_DELAY_S, frame))


def write_frames(descriptor, frames):
    while True:
        due_at, frame = frames.get()
        sleep_until(due_at)
        os.write(descriptor, frame)


enter_namespaces()
cluster, data, holder_host, faulty_host, healthy_host = Cluster(), generate_bytes(48 * MIB), Host(), Host(), Host()
for host in (holder_host, faulty_host, healthy_host):
    run_shell(f"ip link set {host.device} mtu 9000")
    run_shell("ip link set eth0 mtu 9000", host.prefix)
cluster.add_holder("holder", f"--listen={holder_host.address}:7500", prefix=holder_host.prefix)
for version in ("data@v1", "other@v1"):
    cluster.publish_parts(version, data, [("holder", 0, len(data))])
run_shell(
    "nft add table ip translation; nft add chain ip translation input '{ type nat hook input priority 100; }';"
    f"nft add rule ip translation input tcp dport {7501 if IS_CONTROL else 7500} snat to 10.88.9.9",
    holder_host.prefix,
)
run_shell("ip link add name br1 type bridge; ip link set br1 up")
descriptors = [open_tap(index) for index in range(2)]
for source, target in (descriptors, descriptors[::-1]):
    frames = queue.SimpleQueue()
    threading.Thread(target=read_frames, args=(source, frames), daemon=True).start()
    threading.Thread(target=write_frames, args=(target, frames), daemon=True).start()
run_shell(f"ip link set {faulty_host.device} master br1; ip link set {healthy_host.device} master br1")
drop_packets(faulty_host.prefix, "tcp sport 7500 meta length > 4000")
stream = start_stream(cluster, "other@v1", data, "--window=1MiB", prefix=healthy_host.prefix)
run = cluster.start_get("data@v1", "output", data, prefix=faulty_host.prefix)
while not run.ended_at and run.get_duration() < 80:
    assert stream.process.stdout.read(MIB // 8), "the stream of the healthy host has ended"
    time.sleep(0.3)
print(describe_run(run, run.started_at))
sys.exit(int(not any(report["seen_at"] <= run.started_at + 31 for report in run.list_reports())))
