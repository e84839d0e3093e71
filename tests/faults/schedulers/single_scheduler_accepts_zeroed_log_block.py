"""A single scheduler silently drops many records if the last block of its log is damaged.

Trigger: the log's bytes in its last 4 KiB block read as zeros. They hold many separately synced records.
CONTROL=1 zeroes the block before it.
Expected: "It refuses to start from a corrupt log", or no sealed version is lost.
Failure: it starts without a warning and overwrites the log. Several sealed versions are gone.
"""

from harness.recorder import enter_namespaces, generate_bytes, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

BLOCK_BYTES = 4096
enter_namespaces()
cluster, name, version_count = SchedulerCluster(1), "scheduler-0", 0
cluster.add_holder("holder")
log_path = cluster.directory / name / "log"
while (size := log_path.stat().st_size) < 2 * BLOCK_BYTES or size % BLOCK_BYTES < BLOCK_BYTES // 2:
    version_count += 1
    cluster.publish_file(f"ocean@v{version_count}", generate_bytes(1000), "holder")
cluster.kill_server(name)
with open(log_path, "r+b") as file:
    file.seek((size // BLOCK_BYTES - IS_CONTROL) * BLOCK_BYTES)
    file.write(bytes(BLOCK_BYTES if IS_CONTROL else size % BLOCK_BYTES))
cluster.start_server(name)
wait_until(lambda: cluster.processes[name].poll() is not None or cluster.is_ready(name), "exit or readiness")
if cluster.processes[name].poll() is not None:
    exit_with_verdict(False, "the scheduler refuses to start")
sealed_count = list(cluster.list_versions().values()).count("sealed")
exit_with_verdict(sealed_count != version_count, f"{sealed_count} of {version_count} sealed versions remain")
