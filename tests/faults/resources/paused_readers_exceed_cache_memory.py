"""A client that is paused during a direct read must keep only its replies in its agent's memory.

Trigger: 16 Python clients each repeat a read of 1 MiB, and are paused while the agent is writing a reply. After each, a
download passes through the cache of 32 MiB.
Expected: the agent grows by less than 4 MiB per paused client. A slab has 8 MiB.
"""

import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness.downloads import publish_files, start_cluster
from harness.recorder import BINARY, MIB, generate_bytes, wait_for_runs, wait_until
from harness.script import exit_with_verdict

READER_COUNT, RANGE_BYTES = 16, 40 * MIB
READER = """
import sys, cep
filesystem, offset = cep.CepFileSystem(config=sys.argv[1]), int(sys.argv[2])
filesystem.cat_file("cep://ocean@v1/a", offset, offset + 2**20)
print(flush=True)
while True:
    filesystem.cat_file("cep://ocean@v1/a", offset, offset + 2**20)
"""

cluster, content = start_cluster(), generate_bytes(RANGE_BYTES)
publish_files(cluster, "ocean@v1", {"a": content * 3})
cluster.commands["agent"] = [BINARY, "agent", "--config", cluster.config, "--cache-memory=32MiB"]
cluster.start_server("agent")
agent = cluster.processes["agent"]
wait_until(lambda: "cep-agent/" in Path("/proc/net/unix").read_text(), "agent")


def replace_cache(index):
    selection = f"--range={(1 + index % 2) * RANGE_BYTES}:{RANGE_BYTES}"
    wait_for_runs([cluster.start_get("ocean@v1", f"output-{len(cluster.runs)}", content, "a", selection)], 60)


def measure_memory():
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{agent.pid}/status").read_text())[1]) << 10


for index in range(4):
    replace_cache(index)
initial_bytes = measure_memory()
for index in range(READER_COUNT):
    command = [sys.executable, "-c", READER, cluster.config, str(index * MIB)]
    reader = cluster.processes[f"reader-{index}"] = subprocess.Popen(command, stdout=subprocess.PIPE)
    assert reader.stdout.readline()
    # The reader then waits for a reply, which is larger than the socket's buffer.
    agent.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    reader.send_signal(signal.SIGSTOP)
    agent.send_signal(signal.SIGCONT)
    replace_cache(index)
growth_mib = (measure_memory() - initial_bytes) / MIB
exit_with_verdict(growth_mib >= 4 * READER_COUNT, f"growth of {growth_mib:.0f} MiB")
