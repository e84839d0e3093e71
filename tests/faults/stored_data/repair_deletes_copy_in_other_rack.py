"""After an outage, automatic repair must not leave all copies in one rack if one of them was in another before.

Trigger: the target is 2. The published file is in `rack-1`, and repair has put its copy in `rack-2`. That rack is down for longer
than `--repair-after`, so repair adds a copy in `rack-1`. `rack-2` returns, and repair deletes the surplus copy.
Later, `rack-1` fails.
Expected: the version is still readable from `rack-2`.
CONTROL=1 leaves the outage of `rack-2` out.
"""

from collections.abc import Iterator

from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster

VERSION = "ocean@v1"
FILE_BYTES = MIB


def find_violations() -> Iterator[str]:
    names = ["a", "b", "c"]
    cluster = start_cluster(*names, scheduler_count=1)
    # The nodes' IDs are random, and can decide between two surplus copies.
    remote_name, *local_names = sorted(names, key=cluster.get_node_id)
    for name in names:
        cluster.stop_node(name)
        cluster.commands[name].append(f"--location={'rack-2' if name == remote_name else 'rack-1'}")
        cluster.start_node(name)
    data = generate_bytes(FILE_BYTES)
    cluster.publish_file(VERSION, data, local_names[0])
    cluster.run_command("dataset", "set", "ocean", "--copies=2", "--repair-after=1s")
    wait_until(lambda: cluster.list_holdings(remote_name), "copy in rack-2")
    if not IS_CONTROL:
        cluster.stop_node(remote_name)
        wait_until(lambda: cluster.list_holdings(local_names[1]), "second copy in rack-1")
        cluster.start_node(remote_name)
        wait_until(lambda: cluster.get_status()["repair"]["deleted_bytes"], "deletion of the surplus copy")

    for name in local_names:
        cluster.stop_node(name)
    if (status := cluster.download_file(VERSION, data)) != 0:
        yield f"repair has deleted the only copy outside rack-1, and without that rack `cep get` exits with {status}"


run_reproduction(find_violations)
