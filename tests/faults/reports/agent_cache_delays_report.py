"""An agent serves slow downloads from its cache after the loss of the only holder, and then ends.

Trigger: the holder is killed. One download needs 34 s. The agent is killed when that has ended, while the other still lacks bytes.
CONTROL=1 kills both at once.
Expected: both report their range within 30 s of the loss. The first completes from the cache, and the second ends as unavailable.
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

runs = [cluster.start_get("ocean@v1", limit, content, "a", f"--download-limit={limit}") for limit in ["300kB", "30kB"]]
wait_until(lambda: all(run.get_maximum("agent_bytes") for run in runs), "bytes from the agent")
lost_at = time.monotonic()
cluster.kill_server("holder-0")
if not IS_CONTROL:
    runs[0].process.wait(120)
cluster.kill_server("agent")
statuses = [run.process.wait(120) for run in runs]


def get_report_delay(run):
    """Return the seconds from the loss to the first report, or else to the exit."""
    wait_until(run.get_summary, "summary")
    return min(event["seen_at"] for event in [*run.list_reports(), run.get_summary()]) - lost_at


delays_s = [round(get_report_delay(run), 1) for run in runs]
is_broken = max(delays_s) > 30 or statuses != [3 if IS_CONTROL else 0, 3]
exit_with_verdict(is_broken, f"seconds until the reports: {delays_s}; exit statuses: {statuses}")
