"""An agent must not serve an expired credential from its cache, also while no scheduler can refuse it.

Trigger: a Python client has read some bytes through the agent. The only scheduler is killed, and the credential expires.
Expected: the same read no longer returns them.
"""

import contextlib
import threading
import time
from pathlib import Path

import cep
from harness.downloads import publish_files, start_cluster
from harness.recorder import BINARY, MIB, generate_bytes, wait_until
from harness.script import exit_with_verdict

VALIDITY_S = 10

cluster, content = start_cluster(), generate_bytes(MIB)
publish_files(cluster, "ocean@v1", {"a": content})
cluster.commands["agent"] = [BINARY, "agent", "--config", cluster.config]
cluster.start_server("agent")
wait_until(lambda: "cep-agent/" in Path("/proc/net/unix").read_text(), "agent")
config, cluster.config = cluster.directory / "guest.toml", cluster.config.with_name("scheduler.toml")
cluster.run_command("credential", "issue", "--role=reader", "--name=guest", f"--valid-for={VALIDITY_S}s", "--output", config)
issued_at = time.monotonic()
filesystem = cep.CepFileSystem(config=config)
filesystem.cat_file("cep://ocean@v1/a", 0, 100)
cluster.kill_server("scheduler-0")
cluster.kill_server("holder-0")
assert filesystem.cat_file("cep://ocean@v1/a", 0, 100) == content[:100]
time.sleep(issued_at + VALIDITY_S + 3 - time.monotonic())
results = []


def read_bytes():
    with contextlib.suppress(cep.CepError):
        results.append(filesystem.cat_file("cep://ocean@v1/a", 0, 100))


thread = threading.Thread(target=read_bytes, daemon=True)
thread.start()
thread.join(3)
exit_with_verdict(bool(results), f"successful reads after the expiry: {len(results)}")
