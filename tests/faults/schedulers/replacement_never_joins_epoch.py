"""After a `cep recover`, the documented procedures must bring back a replica whose address the epoch has not recorded.

TRIGGER=outdated: a rebuild has given scheduler-2 a new machine. It is down later, and the operator runs `cep recover --without`
from a configuration that still has the former address. Its disk is then replaced.
TRIGGER=renumbered: after a `cep recover`, scheduler-2 gets a new address in every configuration, and all replicas restart with
their disks. Its disk is replaced later.
Expected: it catches up, at the latest after `cep replace-scheduler` with its address, or on another machine by "Replace a replica".
CONTROL=1 uses the current configuration, or omits the first `cep recover`.
"""

import shutil
import time
from collections.abc import Iterator

from harness.access import start_cluster
from harness.recorder import Host
from harness.script import IS_CONTROL, get_parameter, run_reproduction

TRIGGER, NAME, TIMEOUT_S = get_parameter("TRIGGER", "outdated"), "scheduler-2", 20


def move_replica(cluster) -> None:
    """Give the stopped replica a new host, and write its address into every configuration."""
    former_host, host = cluster.hosts[NAME], Host()
    arguments = cluster.commands[NAME][len(host.prefix) :]
    cluster.hosts[NAME] = host
    cluster.commands[NAME] = [*host.prefix, *(x.replace(former_host.address, host.address) for x in arguments)]
    cluster.http_addresses[NAME] = cluster.http_addresses[NAME].replace(former_host.address, host.address)
    cluster.change_address(NAME, cluster.addresses[NAME].replace(former_host.address, host.address))


def becomes_ready(cluster) -> bool:
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline and not cluster.is_ready(NAME):
        time.sleep(0.2)
    print("ready:", cluster.is_ready(NAME))
    return cluster.is_ready(NAME)


def find_violations() -> Iterator[str]:
    cluster = start_cluster(has_hosts=True)
    operator = cluster.scheduler_config
    outdated = cluster.directory / "outdated.toml"
    shutil.copy(operator, outdated)
    if TRIGGER == "renumbered" and not IS_CONTROL:
        cluster.recover()
        cluster.wait_until_ready()
    cluster.kill_schedulers()
    move_replica(cluster)
    if TRIGGER == "outdated":
        cluster.empty_directory(NAME)
    cluster.start_schedulers()
    if TRIGGER == "outdated":
        cluster.recover()
        cluster.wait_until_ready()
    cluster.kill_server(NAME)
    if TRIGGER == "outdated":
        result = cluster.run_as(operator if IS_CONTROL else outdated, "recover", "--without", NAME, "--accept-data-loss")
        assert not result.returncode
    cluster.empty_directory(NAME)
    cluster.wait_until_ready(cluster.schedulers[:2])
    cluster.start_server(NAME)
    if becomes_ready(cluster):
        return
    print(cluster.run_command("status", check=False).stdout, cluster.read_log(NAME), sep="\n")
    result = cluster.run_as(operator, "replace-scheduler", f"{NAME}={cluster.addresses[NAME]}")
    if becomes_ready(cluster):
        return
    yield f"`cep replace-scheduler` with the replica's address exits with {result.returncode}, and the replica keeps waiting"
    cluster.kill_server(NAME)
    cluster.empty_directory(NAME)
    move_replica(cluster)
    result = cluster.run_as(operator, "replace-scheduler", f"{NAME}={cluster.addresses[NAME]}")
    cluster.start_server(NAME)
    if not becomes_ready(cluster):
        yield f"the move to a new machine exits with {result.returncode}, and that machine keeps waiting"
        cluster.recover()
        assert becomes_ready(cluster), "`cep recover` does not help"


run_reproduction(find_violations)
