"""The adoption of lost lists must continue after the leader has briefly lost its quorum.

Trigger: a restore loses the lists of 100 datasets. While the leader adopts them from the holder, both followers are paused
for 4 s. It then serves again in the same term.
Expected: every list is adopted, and a new node refuses bob.
CONTROL=1 omits the pause.
"""

import json
import signal
import time
from collections.abc import Iterator

from harness.access import start_cluster
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, run_reproduction

DATASETS = [f"ocean-{index:03}" for index in range(100)]
VERSION = f"{DATASETS[-1]}@v1"


def find_violations() -> Iterator[str]:
    cluster = start_cluster("holder")
    bob = cluster.issue_credential("reader", "bob")
    cluster.publish_file(VERSION, generate_bytes(100_000), "holder")
    cluster.create_backups("backup")
    for dataset in DATASETS:
        cluster.run_command("dataset", "set", dataset, "--readers=alice")
    time.sleep(2)
    cluster.kill_server("holder")
    cluster.restore_cluster("backup")

    leader = cluster.get_leader()
    followers, term = [x for x in cluster.schedulers if x != leader], cluster.get_replica_states()[leader][1]
    cluster.start_server("holder")
    log_path = cluster.directory / f"{leader}.log"
    while b"adopted the rules" not in log_path.read_bytes():
        time.sleep(0.0005)
    if not IS_CONTROL:
        cluster.send_signals(followers, signal.SIGSTOP)
        time.sleep(4)
        cluster.send_signals(followers, signal.SIGCONT)
    cluster.wait_until_ready()
    cluster.wait_for_nodes("holder")
    time.sleep(20)
    print("terms:", term, cluster.get_replica_states())
    adopted_count = sum(x["action"].startswith("adopt") for x in json.loads(cluster.run_command("log", "--json").stdout))
    if adopted_count < len(DATASETS):
        yield f"only {adopted_count} of {len(DATASETS)} lists are adopted 20 s after the pause"
    cluster.add_holder("new")
    cluster.run_command("replicate", VERSION, "--copies=2")
    cluster.kill_server("holder")
    if not cluster.download_tree(bob, VERSION, "--timeout=20s")[0]:
        yield "bob has downloaded the dataset from the new node"


run_reproduction(find_violations)
