"""A stream to a Unix socket exits with 3 for bytes that are available when its consumer reaches them.

Trigger: stdout is a socket, as under Node.js or in a pipeline of ksh. The stream has 100 kB on one holder, and the rest
on another, which is down for the first 30 s. The consumer reads nothing for 45 s. CONTROL=1 uses a pipe.
Expected: the report is withdrawn, and the consumer gets every byte with status 0. A second stream, whose consumer
reads at once, exits with 3 during the outage.
Failure: status 3 for both, because bytes in the socket count as consumed.
"""

import os
import socket
import subprocess
import time

from harness.downloads import start_cluster
from harness.recorder import BINARY, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

BOUNDARY = 100_000


def start_stream():
    reader, writer = os.pipe() if IS_CONTROL else [end.detach() for end in socket.socketpair()]
    process = subprocess.Popen([BINARY, "get", "--config", cluster.config, "ocean@v1", "--output", "-"], stdout=writer)
    os.close(writer)
    return process, os.fdopen(reader, "rb")


cluster, expected = start_cluster(2), generate_bytes(10_000_000)
cluster.publish_parts("ocean@v1", expected, [("holder-0", 0, BOUNDARY), ("holder-1", BOUNDARY, len(expected))])
cluster.kill_server("holder-1")
started_at = time.monotonic()
(blocked_process, blocked_reader), (eager_process, eager_reader) = start_stream(), start_stream()
is_loss_reported = eager_reader.read() == expected[:BOUNDARY] and eager_process.wait(10) == 3
time.sleep(max(0, started_at + 30 - time.monotonic()))
cluster.start_server("holder-1")
time.sleep(15)
actual = blocked_reader.read()
exit_with_verdict(
    actual != expected or not is_loss_reported,
    f"status {blocked_process.wait(60)} with {len(actual)} of {len(expected)} bytes; other stream: {eager_process.poll()}",
)
