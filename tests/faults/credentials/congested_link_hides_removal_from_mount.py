"""Other downloads fill the queue of a mount's link, so that the leader's answers take about 3 s. A cached version is then removed.

Expected: reads fail within 10 s, since there is a leader, and it answers this mount. CONTROL=1 leaves the other downloads out.
"""

import os
import socket
import subprocess
import sys
import threading
import time

from harness.file_tree import measure_call, start_server
from harness.recorder import MIB, Cluster, Host, enter_namespaces
from harness.script import IS_CONTROL, run_reproduction

CONTENT = b"withdrawn"
DEADLINE_S = 10
OBSERVATION_S = 40
DOWNLOAD_COUNT = 0 if IS_CONTROL else 9
RECEIVER_SOURCE = """
import socket, threading
connection = socket.create_server(("", 9000))
print(flush=True)
def receive_bytes(client):
    while client.recv(1 << 20):
        pass
while True:
    threading.Thread(target=receive_bytes, args=[connection.accept()[0]]).start()
"""


def send_bytes(address):
    with socket.socket() as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        connection.connect((address, 9000))
        while True:
            connection.sendall(bytes(MIB))


def find_violations():
    cluster, host = Cluster(scheduler_count=1), Host()
    cluster.add_holder("holder")
    for version in ("old@v1", "new@v1"):
        cluster.publish_parts(version, CONTENT, [("holder", 0, len(CONTENT))])
    mountpoint = cluster.directory / "mount"
    mountpoint.mkdir()
    with start_server(cluster.config, "mount", mountpoint, prefix=host.prefix):
        read_file = (mountpoint / "old@v1/a").read_bytes
        assert read_file() == CONTENT
        host.limit_download("500kbit", "5s")
        subprocess.Popen([*host.prefix, sys.executable, "-c", RECEIVER_SOURCE], stdout=subprocess.PIPE).stdout.readline()
        for _ in range(DOWNLOAD_COUNT):
            threading.Thread(target=send_bytes, args=[host.address], daemon=True).start()
        time.sleep(25)
        cluster.run_command("rm", "old@v1")
        removed_at, last_success_s = time.monotonic(), 0
        while (elapsed_s := time.monotonic() - removed_at) < OBSERVATION_S:
            if measure_call(read_file)[0] == CONTENT:
                last_success_s = elapsed_s
            time.sleep(1)
        result, duration = measure_call(lambda: os.stat(mountpoint / "new@v1"))
        assert not isinstance(result, Exception), "the leader does not answer the mount"
        print(f"a lookup takes {duration:.1f} s")
        assert IS_CONTROL or duration > 2, "the link is not congested"
        if last_success_s > DEADLINE_S:
            yield f"the mount returned the bytes {last_success_s:.0f} s after the removal"


enter_namespaces()
run_reproduction(find_violations)
