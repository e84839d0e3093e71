"""A stream to a TCP socket exits with 3 for bytes that are available when its consumer reaches them.

Trigger: stdout is a TCP connection. The stream has 10 kB on one holder, and the rest on another, which is down for
the first 40 s. The consumer reads only afterwards. CONTROL=1 uses a Unix socket.
Expected: every byte, and status 0. Failure: status 3, because bytes in the peer's receive buffer count as consumed.
"""

import contextlib
import socket
import subprocess
import time

from recorder import BINARY, generate_bytes
from worker_harness import IS_CONTROL, exit_with_verdict, start_cluster

BOUNDARY = 10_000

cluster, expected = start_cluster(2), generate_bytes(1_000_000)
cluster.publish_parts("ocean@v1", expected, [("holder-0", 0, BOUNDARY), ("holder-1", BOUNDARY, len(expected))])
cluster.kill_server("holder-1")
listener = socket.create_server(("127.0.0.1", 0))
writer, reader = socket.socketpair() if IS_CONTROL else (socket.create_connection(listener.getsockname()), listener.accept()[0])
process = subprocess.Popen([BINARY, "get", "--config", cluster.config, "ocean@v1", "--output", "-"], stdout=writer)
writer.close()
with contextlib.suppress(subprocess.TimeoutExpired):
    process.wait(40)
cluster.start_server("holder-1")
time.sleep(15)
actual = reader.makefile("rb").read()
exit_with_verdict(actual != expected, f"status {process.wait(60)} with {len(actual)} of {len(expected)} bytes")
