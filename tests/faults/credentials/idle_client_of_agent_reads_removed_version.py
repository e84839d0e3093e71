"""A client and its agent are idle while a version is removed. The schedulers run for 10 s more, and then stop.

Expected: the agent's cache gives the client no byte of the version. CONTROL=1 removes another version, and the read must succeed.
"""

import time
from collections.abc import Iterator
from pathlib import Path

import cep
from harness.access import start_cluster
from harness.recorder import BINARY, MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, run_reproduction


def find_violations() -> Iterator[str]:
    cluster, content = start_cluster("holder"), generate_bytes(MIB)
    cluster.publish_tree("ocean@v1", {"a": content}, "holder")
    cluster.publish_tree("ocean@v2", {"b": b"more"}, "holder", "--parent=ocean@v1")
    config = cluster.config.with_name("reader.toml")
    cluster.commands["agent"] = [BINARY, "agent", "--config", config]
    cluster.start_server("agent")
    wait_until(lambda: "cep-agent/" in Path("/proc/net/unix").read_text(), "agent")
    filesystem = cep.CepFileSystem(config=config)
    assert filesystem.cat_file("cep://ocean@v1/a", 0, 100) == content[:100]

    cluster.run_command("rm", "ocean@v2" if IS_CONTROL else "ocean@v1")
    time.sleep(10)
    cluster.kill_schedulers()
    try:
        filesystem.cat_file("cep://ocean@v1/a", 0, 100)
    except (cep.RetryError, cep.VersionRemovedError):
        assert not IS_CONTROL, "the read has failed without the trigger"
    else:
        if not IS_CONTROL:
            yield "the removed version is still readable"


run_reproduction(find_violations)
