"""A fast download exits with 0 although another program has changed its payload.

Trigger: one byte of `OUTPUT.cep/payload` changes after its block has been verified and written.
Expected: the output is correct, or the command fails.
Failure: status 0 with the changed byte. Only `cep verify` or a rerun finds it.
CONTROL=1 changes nothing.
"""

import os

from harness.downloads import publish_files, start_cluster
from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
expected = generate_bytes(200 * MIB)
publish_files(cluster, "ocean@v1", {"a": expected})
output, payload = cluster.directory / "output", cluster.directory / "output.cep" / "payload"
run = cluster.start_get("ocean@v1", output, expected, "--download-limit", "100MB")
wait_until(payload.exists, "payload")
with open(payload, "r+b") as file:
    wait_until(lambda: os.pread(file.fileno(), 64, 0) == expected[:64], "first block")
    if not IS_CONTROL:
        os.pwrite(file.fileno(), bytes([expected[0] ^ 1]), 0)
assert payload.exists(), "the download has ended before the change"
status = run.process.wait(120)
exit_with_verdict(status == 0 and output.read_bytes() != expected, f"status {status}")
