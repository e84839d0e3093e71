"""After one confirmed loss, a read fails for bytes that a live relay has.

Trigger: the only holder of `lost` and `relayed` is killed. A worker with `--linger` has `relayed`, and is
paused for 3 s when the client, which has just failed to read `lost`, reads `relayed`.
Expected: the bytes. Actual: `UnavailableError`.
CONTROL=1 reads `lost` with another client. RELAY_PAUSE_S=0 omits the pause; RELAY_OPTIONS adds options of `get`.
"""

import os
import signal
import subprocess
import threading
import time

import cep
from harness.local_cluster import BINARY, start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory, content = cluster.create_directory(), os.urandom(1 << 20)
        (directory / "lost").write_bytes(os.urandom(1 << 20))
        (directory / "relayed").write_bytes(content)
        version, output = cluster.create_version(directory), cluster.directory / "output"
        options = ["--linger", "120s", *os.environ.get("RELAY_OPTIONS", "").split()]
        with subprocess.Popen([BINARY, "get", version, "relayed", "-o", output, *options]) as relay:
            try:
                while not output.exists():
                    assert relay.poll() is None
                    time.sleep(0.1)
                client = cep.Client()
                cluster.send_signal("node-0", signal.SIGKILL)
                try:
                    (cep.Client() if IS_CONTROL else client).read(f"{version}/lost", 0, 100)
                    raise AssertionError("the read of a lost file succeeded")
                except cep.UnavailableError:
                    pass
                if pause_s := float(os.environ.get("RELAY_PAUSE_S", 3)):
                    relay.send_signal(signal.SIGSTOP)
                    threading.Timer(pause_s, relay.send_signal, [signal.SIGCONT]).start()
                started_at = time.monotonic()
                try:
                    assert client.read(f"{version}/relayed") == content
                except cep.UnavailableError as error:
                    yield f"after {time.monotonic() - started_at:.1f} s: {error}"
                    assert cep.Client().read(f"{version}/relayed") == content
            finally:
                relay.kill()


run_reproduction(find_violations)
