"""An agent that has never reached a leader must not delay every direct read.

Trigger: a Python client has read a file. The only scheduler is killed, and the agent is restarted.
Expected: all further reads of the file are correct, and at most 2 of 8 wait for the agent.
"""

import time
from pathlib import Path

import cep
from harness.downloads import publish_files, start_cluster
from harness.recorder import BINARY, MIB, generate_bytes, wait_until
from harness.script import exit_with_verdict


def start_agent():
    cluster.start_server("agent")
    wait_until(lambda: "cep-agent/" in Path("/proc/net/unix").read_text(), "agent")


def measure_read(offset):
    started_at = time.monotonic()
    if filesystem.cat_file("cep://ocean@v1/a", offset, offset + 100) != content[offset : offset + 100]:
        exit_with_verdict(True, f"wrong bytes at offset {offset}")
    return round(time.monotonic() - started_at, 2)


cluster, content = start_cluster(), generate_bytes(MIB)
publish_files(cluster, "ocean@v1", {"a": content})
cluster.commands["agent"] = [BINARY, "agent", "--config", cluster.config]
start_agent()
filesystem = cep.CepFileSystem(config=cluster.config)
measure_read(0)
cluster.kill_server("scheduler-0")
cluster.kill_server("agent")
start_agent()
# A client connects at most once a second.
time.sleep(1.1)
durations_s = [measure_read(index * 100_000) for index in range(1, 9)]
exit_with_verdict(sum(x >= 1.9 for x in durations_s) > 2, f"seconds of the reads: {durations_s}")
