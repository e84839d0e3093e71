"""A stream exits with 3 exactly when the bytes before a loss are consumed, as `docs/cli.md` defines it for each kind of stdout.

Trigger: each stream has 10 kB on one holder, and the rest on another, which is down for at least 40 s.
Expected: a stream whose 10 kB are consumed exits with 3, and has delivered them. Any other delivers every byte with status 0,
once the holder has returned and its consumer reads. So does a consumed one with `--wait-for-holders`.
"""

import os
import socket
import subprocess
import time

from harness.downloads import start_cluster
from harness.recorder import BINARY, generate_bytes
from harness.script import exit_with_verdict

BOUNDARY = 10_000


def open_file():
    path = cluster.directory / "stdout"
    return os.open(path, os.O_WRONLY | os.O_CREAT), os.open(path, os.O_RDONLY)


def open_pipe():
    return os.pipe()[::-1]


def open_unix_socket():
    return [end.detach() for end in socket.socketpair()]


def open_tcp_socket(receive_buffer_bytes=None):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        if receive_buffer_bytes:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_bytes)
        return socket.create_connection(listener.getsockname()).detach(), listener.accept()[0].detach()


class Stream:
    def __init__(self, descriptors, read_bytes, expected_status, *options):
        command = [BINARY, "get", "--config", cluster.config, "ocean@v1", "--output", "-", *options]
        self.process = subprocess.Popen(command, stdout=descriptors[0])
        os.close(descriptors[0])
        self.reader, self.received, self.expected_status = os.fdopen(descriptors[1], "rb", buffering=0), b"", expected_status
        while len(self.received) < read_bytes:
            self.received += self.reader.read(read_bytes - len(self.received))


cluster, expected = start_cluster(2), generate_bytes(1_000_000)
cluster.publish_parts("ocean@v1", expected, [("holder-0", 0, BOUNDARY), ("holder-1", BOUNDARY, len(expected))])
cluster.kill_server("holder-1")
streams = {
    "file": Stream(open_file(), 0, 3),
    "empty pipe": Stream(open_pipe(), BOUNDARY, 3),
    "pipe with one byte": Stream(open_pipe(), BOUNDARY - 1, 0),
    "empty Unix socket": Stream(open_unix_socket(), BOUNDARY, 3),
    "Unix socket with one byte": Stream(open_unix_socket(), BOUNDARY - 1, 0),
    "acknowledged TCP": Stream(open_tcp_socket(), 0, 3),
    "unacknowledged TCP": Stream(open_tcp_socket(receive_buffer_bytes=2048), 0, 0),
    "acknowledged TCP that waits": Stream(open_tcp_socket(), 0, 0, "--wait-for-holders", "5m"),
}
time.sleep(40)
cluster.start_server("holder-1")
time.sleep(15)
problems = []
for name, stream in streams.items():
    stream.received += stream.reader.readall()
    status = stream.process.wait(60)
    if (status, stream.received) != (stream.expected_status, expected[: BOUNDARY if stream.expected_status else None]):
        problems.append(f"{name}: status {status} with {len(stream.received)} bytes")
exit_with_verdict(bool(problems), "; ".join(problems) or f"{len(streams)} streams")
