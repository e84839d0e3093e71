"""Bytes that are read only once are stored in the caches.

Trigger: no fault. One worker reads the first half of every MiB of a file from a saturated holder. 2 s later,
another reads the second halves. CONTROL=1 leaves out the first worker.
Expected: the caches stay empty ("data that is read once is never stored", docs/cache.md).
Failure: all bytes of the second worker go through the caches and are stored.
"""

import time

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster(4)
cluster.add_holder("source", "--upload-limit", "20MB")
publish_files(cluster, "ocean@v1", {"a": generate_bytes(40 * MIB)}, "source")
for offset in [MIB // 2] if IS_CONTROL else [0, MIB // 2]:
    output = cluster.directory / f"output-{offset}"
    assert run_get(cluster, "ocean@v1", "--range", f"{offset}:512KiB:1MiB:40", "--output", output)[0] == 0
    time.sleep(2)
cached_bytes = sum(x.stat().st_size for x in cluster.directory.glob("holder-*/cache/**/*") if x.is_file())
exit_with_verdict(cached_bytes > 0, f"the caches have {cached_bytes} bytes")
