"""A Python download to a blocked disk silently hangs every other call of the process.

Trigger: one thread downloads a version of 8 holders, and the writes to its output block. Another thread, with
its own Client, then reads into memory: 1,000 bytes of a healthy holder, and 1,000 bytes of a killed holder.
Expected: the bytes at once, and UnavailableError within 30 s (or RetryError at `stall_timeout`, here 35 s).
Failure: both reads hang without a warning for as long as the disk blocks. No timer of the process fires.
CONTROL=1 does not block the disk.
"""

import os
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes
from harness.scale import add_holders, mount_blocking_filesystem
from harness.script import IS_CONTROL, PYTHON

HOLDER_COUNT, PART_BYTES, TIMEOUT_S = 8, 8 * MIB, 50


def run_client(config, output, flag_path):
    import cep

    downloader, reader, outcomes = cep.Client(config), cep.Client(config, stall_timeout=35), {}

    def read_version(version):
        try:
            outcome = f"{len(reader.read(f'{version}/a', 0, 1000))} bytes"
        except cep.CepError as error:
            outcome = type(error).__name__
        outcomes[version] = f"{outcome} after {time.monotonic() - started_at:.1f} s"

    threading.Thread(target=downloader.download, args=("data@v1/a", output), daemon=True).start()
    time.sleep(2)
    if not IS_CONTROL:
        Path(flag_path).write_text("write fsync")
    time.sleep(2)
    started_at = time.monotonic()
    for version in ("healthy@v1", "lost@v1"):
        threading.Thread(target=read_version, args=(version,), daemon=True).start()
    while len(outcomes) < 2 and time.monotonic() < started_at + TIMEOUT_S:
        time.sleep(0.1)
    has_hung = len(outcomes) < 2
    print(f"within {TIMEOUT_S} s: {outcomes}", flush=True)
    Path(flag_path).unlink(missing_ok=True)
    time.sleep(3)
    print(f"3 s after the disk has recovered: {outcomes}", flush=True)
    os._exit(10 if has_hung else 0)


if len(sys.argv) > 1:
    run_client(*sys.argv[1:])
enter_namespaces()
cluster, data = Cluster(), generate_bytes(HOLDER_COUNT * PART_BYTES)
names = [f"holder-{index}" for index in range(HOLDER_COUNT)]
add_holders(cluster, [*names, "healthy", "lost"], "--upload-limit=1MB")
cluster.publish_parts("data@v1", data, [(x, i * PART_BYTES, (i + 1) * PART_BYTES) for i, x in enumerate(names)])
for name in ("healthy", "lost"):
    cluster.publish_parts(f"{name}@v1", data[:MIB], [(name, 0, MIB)])
cluster.kill_server("lost")
flag_path = mount_blocking_filesystem(cluster, "disk")
command = [PYTHON, __file__, cluster.config, cluster.directory / "disk" / "output", flag_path]
sys.exit({0: 0, 10: 1}.get(subprocess.run(command).returncode, 2))
