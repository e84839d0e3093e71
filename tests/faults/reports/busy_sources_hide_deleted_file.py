"""Deleted files are not reported while other holders occupy all connections of the request.

Trigger: the holders send 20 kB/s each, and the only copy of every fourth file is deleted before the request.
CLIENT=python has 32 other streams open under a hard limit of 1,024 descriptors. CLIENT=get runs `cep get`.
DESCRIPTOR_LIMIT and HOLDER_COUNT override the defaults. Expected: all are reported within 30 s.
CONTROL=1 raises the limit to 16,384.
"""

import logging
import os
import resource
import threading
import time

import cep
from harness.recorder import Cluster, enter_namespaces, generate_bytes
from harness.scale import add_holders
from harness.script import IS_CONTROL

HOLDER_COUNT, PART_BYTES, TIMEOUT_S = int(os.environ.get("HOLDER_COUNT", "24")), 2 << 20, 60
DESCRIPTOR_LIMIT = 16_384 if IS_CONTROL else int(os.environ.get("DESCRIPTOR_LIMIT", "1024"))

enter_namespaces()
cluster, names = Cluster(1), [f"holder-{index}" for index in range(HOLDER_COUNT)]
add_holders(cluster, names, "--upload-limit", "20kB")
cluster.add_holder("fast")
content = generate_bytes(PART_BYTES)
for index, name in enumerate([*names, "fast"]):
    path = cluster.directory / f"part-{index:03}"
    path.write_bytes(content)
    cluster.publish_path("other@v1" if name == "fast" else "data@v1", path, name)
for version in ("data@v1", "other@v1"):
    cluster.run_command("seal", version)
lost_indexes = range(0, HOLDER_COUNT, 4)
for index in lost_indexes:
    (cluster.directory / f"part-{index:03}").unlink()
lost_bytes = len(lost_indexes) * PART_BYTES

if os.environ.get("CLIENT") == "get":
    prefix = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}:{DESCRIPTOR_LIMIT}"]
    run = cluster.start_get("data@v1", "output", b"", prefix=prefix)

    def count_reported_bytes():
        return sum(item["length"] for event in run.list_reports()[-1:] for item in event["unavailable"])

else:
    resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    client, records = cep.Client(cluster.config), []
    logging.getLogger("cep").addFilter(records.append)
    streams = [client.stream("other@v1", window="256KiB") for _ in range(32)]
    for stream in streams:
        next(stream)
    threading.Thread(target=client.download, args=("data@v1", cluster.directory / "output"), daemon=True).start()

    def count_reported_bytes():
        messages = [record.getMessage() for record in records]
        return max((int(text.split()[0]) for text in messages if "bytes are unavailable" in text), default=0)


started_at = time.monotonic()
while count_reported_bytes() < lost_bytes and time.monotonic() - started_at < TIMEOUT_S:
    time.sleep(0.1)
elapsed_s = time.monotonic() - started_at
status = next(version for version in cluster.get_status()["versions"] if version["name"] == "data@v1")
print(f"{count_reported_bytes()} of {lost_bytes} bytes are reported after {elapsed_s:.1f} s")
print(f"cep status has {status['unavailable_bytes']} bytes without a copy", flush=True)
cluster.stop_processes()
os._exit(int(elapsed_s > 30))
