"""On a pipe in non-blocking mode, long JSON lines are cut off, the last line included.

Trigger: stdout is a pipe with O_NONBLOCK, as another process that shares it may set. The reader polls every
10 ms. 5,000 strided runs are unavailable. CONTROL=1 leaves the pipe in blocking mode.
Expected: valid JSON lines, the last with `state` and all ranges. A stream's bytes are written that way.
Failure: the rest of a line is dropped at EAGAIN, so neither the report nor the last line can be parsed.
"""

import json
import os
import subprocess
import time

from harness.downloads import publish_files, start_cluster
from harness.recorder import BINARY, MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
publish_files(cluster, "ocean@v1", {"a": generate_bytes(5_000_000)})
cluster.kill_server("holder-0")
reader, writer = os.pipe()
os.set_blocking(writer, IS_CONTROL)
command = [BINARY, "get", "--config", cluster.config, "ocean@v1", "--output", cluster.directory / "output"]
process = subprocess.Popen([*command, "--json", "--range=0:100:1000:5000"], stdout=writer, stderr=subprocess.DEVNULL)
os.close(writer)
text = b""
while chunk := os.read(reader, MIB):
    text += chunk
    time.sleep(0.01)
assert process.wait(10) == 3
try:
    range_count = len([json.loads(line) for line in text.splitlines()][-1]["unavailable"])
except ValueError as error:
    exit_with_verdict(True, f"stdout has an invalid line: {error}")
exit_with_verdict(range_count != 5000, f"the last line has {range_count} ranges")
