"""An agent does not watch the holders of bytes that are in its cache, so its end restarts the 30 s.

Trigger: a slow download is served from the cache. The only holder is killed, and the agent 28 s later.
CONTROL=1 kills both at once.
Expected: the download reports its range within 30 s of the loss of the holder.
"""

import time
from pathlib import Path

from harness.downloads import publish_files, start_cluster
from harness.recorder import BINARY, MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict

cluster, content = start_cluster(), generate_bytes(10 * MIB)
publish_files(cluster, "ocean@v1", {"a": content})
cluster.commands["agent"] = [BINARY, "agent", "--config", cluster.config]
cluster.start_server("agent")
wait_until(lambda: "cep-agent/" in Path("/proc/net/unix").read_text(), "agent")
first_run = cluster.start_get("ocean@v1", "first", content, "a")
assert first_run.process.wait(60) == 0, "the first download has failed"

run = cluster.start_get("ocean@v1", "second", content, "a", "--download-limit=100kB")
wait_until(lambda: run.get_maximum("agent_bytes"), "bytes from the agent")
lost_at = time.monotonic()
cluster.kill_server("holder-0")
time.sleep(0 if IS_CONTROL else 28)
cluster.kill_server("agent")
while time.monotonic() < lost_at + 60 and not run.list_reports():
    time.sleep(0.2)
delay_s = min((report["seen_at"] for report in run.list_reports()), default=float("inf")) - lost_at
exit_with_verdict(delay_s > 30, f"seconds until the report: {delay_s:.1f}")
