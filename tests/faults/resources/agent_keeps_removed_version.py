"""An agent with a reader credential must forget a removed version.

Trigger: a Python client reads some bytes through the agent, and repeats that read after `cep rm`.
Expected: `VersionRemovedError` within 30 s. The agent checks its versions at least every 20 s.
"""

import time
from pathlib import Path

import cep
from harness.downloads import publish_files, start_cluster
from harness.recorder import BINARY, MIB, generate_bytes, wait_until
from harness.script import exit_with_verdict

cluster, content = start_cluster(), generate_bytes(MIB)
publish_files(cluster, "ocean@v1", {"a": content})
config = cluster.config.with_name("reader.toml")
cluster.commands["agent"] = [BINARY, "agent", "--config", config]
cluster.start_server("agent")
wait_until(lambda: "cep-agent/" in Path("/proc/net/unix").read_text(), "agent")
filesystem = cep.CepFileSystem(config=config)
filesystem.cat_file("cep://ocean@v1/a", 0, 100)
# Only the agent's cache can answer from here on.
cluster.kill_server("holder-0")
assert filesystem.cat_file("cep://ocean@v1/a", 0, 100) == content[:100]

cluster.run_command("rm", "ocean@v1")
removed_at = time.monotonic()
while time.monotonic() < removed_at + 30:
    try:
        filesystem.cat_file("cep://ocean@v1/a", 0, 100)
    except cep.VersionRemovedError:
        exit_with_verdict(False, f"the read failed {time.monotonic() - removed_at:.1f} s after the removal")
    time.sleep(0.5)
exit_with_verdict(True, "the removed version is still readable after 30 s")
