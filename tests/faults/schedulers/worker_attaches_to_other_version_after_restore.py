"""After a restore, a worker of a lost version registers under the version that took its ID.

Trigger: a worker and its relay are suspended while the schedulers are restored from a backup that lacks
their version, and while another version is created at the same log index. CONTROL=1 uses another index.
Expected: the worker exits or reports its bytes as unavailable. It is never listed under another version.
Failure: `cep requests` lists it under the other version. It pulls that version's blocks, which fail
verification, and in some runs it then stalls at "100%" without a report.
"""

import os
import signal

from harness.recorder import MIB, enter_namespaces, generate_bytes, wait_for_runs, wait_until
from harness.schedulers import SchedulerCluster, wait_for_acknowledgement
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

enter_namespaces()
cluster, data = SchedulerCluster(), generate_bytes(4 * MIB)
cluster.add_holder("first")
cluster.add_holder("second")
cluster.create_backups("backup")


def advance_log(index):
    assert index < 1000, "a version ID no longer starts with its log index, so this script needs a replacement"
    while cluster.get_replica_states()[cluster.get_leader()][2] < index:
        cluster.run_command("rm", "absent@v1", check=False)


def get_log_index(node):
    """Return the index that has created the only version of `node`. Newer IDs end with 24 random bits."""
    (version_id,) = map(int, os.listdir(cluster.directory / node / "versions"))
    return version_id >> 24 or version_id


advance_log(20)
cluster.publish_parts("lost@v1", data, [("first", 0, 2 * MIB), ("first", 2 * MIB, len(data))])
log_index = get_log_index("first")
run = cluster.start_get("lost@v1", "output", data, "--download-limit=200kB")
request_id = wait_for_acknowledgement(run)
relay = cluster.start_get("lost@v1", "relay", data, "--linger=5m")
wait_until(lambda: relay.get_summary() and run.get_maximum("relayed_bytes") > 0, "relayed bytes")
for worker in (run, relay):
    worker.process.send_signal(signal.SIGSTOP)
cluster.restore_backups("backup")
cluster.wait_for_nodes("first", "second")
advance_log(log_index + 1 if IS_CONTROL else log_index - 1)
cluster.publish_file("other@v1", generate_bytes(MIB, 1), "second")
assert (get_log_index("second") == log_index) != IS_CONTROL, "wrong log index"
for worker in (run, relay):
    worker.process.send_signal(signal.SIGCONT)
wait_for_runs([run], get_parameter("TIMEOUT_S", 60))
listed = cluster.list_requests().get(request_id, {})
print("stalls:", [(x["reason"], x["nodes"]) for x in run.events if x.get("event") == "stalled"])
is_answered = bool(run.get_summary() or run.list_reports())
message = f"status {run.process.poll()}, {len(run.list_reports())} reports, listed as {listed.get('version')}"
exit_with_verdict(not is_answered or listed.get("version") == "other@v1", f"{message}: {listed.get('bottleneck')}")
