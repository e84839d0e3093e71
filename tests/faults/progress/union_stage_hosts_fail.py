"""Workers that host union stages fail, and so does the leader.

Trigger: 16 workers each select a random third of the records of one throttled holder.
One is killed, another is paused, and then the leader is killed.
Expected: all others complete without a report, and so do the two afterwards. Without stages, workers would take
every needed byte from the holder's own files at least once, so they must take less than that.
"""

import json
import random
import signal
import sys

from harness.recorder import Cluster, Host, check_runs, enter_namespaces, generate_bytes, wait_for_runs, wait_until
from harness.script import IS_CONTROL

WORKER_COUNT, RECORD_COUNT, RECORD_BYTES, STRIDE = 16, 3000, 2048, 4096
UNION_BYTES = RECORD_COUNT * RECORD_BYTES


def start_worker(index):
    generator, path = random.Random(index), cluster.directory / f"selection-{index}.json"
    offsets = [record * STRIDE for record in range(RECORD_COUNT) if generator.random() < 1 / 3]
    path.write_text(json.dumps([[offset, RECORD_BYTES] for offset in offsets]))
    expected = b"".join(data[offset : offset + RECORD_BYTES] for offset in offsets)
    return cluster.start_get("data@1", f"output-{index}", expected, "--selection", path, prefix=hosts[index].prefix)


enter_namespaces()
cluster, data = Cluster(), generate_bytes(RECORD_COUNT * STRIDE)
cluster.add_holder("holder", "--upload-limit=500kB")
cluster.publish_parts("data@1", data, [("holder", 0, len(data))])
hosts = [Host() for _ in range(WORKER_COUNT)]
killed, paused, *others = runs = [start_worker(index) for index in range(WORKER_COUNT)]
if not IS_CONTROL:
    wait_until(lambda: paused.get_maximum("received_bytes") > len(paused.expected) / 3, "a third of a download")
    killed.process.kill()
    paused.process.send_signal(signal.SIGSTOP)
    cluster.kill_server(cluster.get_leader())
wait_for_runs(others, 120)
paused.process.send_signal(signal.SIGCONT)
wait_for_runs([killed], 120)
survivors = [paused, start_worker(0), *others]
wait_for_runs(survivors, 120)
violations = check_runs("union stages", cluster, survivors)
direct_bytes = sum(run.get_maximum("received_bytes") - run.get_maximum("relayed_bytes") for run in others)
print(f"the other workers took {direct_bytes / UNION_BYTES:.2f} times the union from the holder's files")
exit_count = sum(process.poll() is not None for process in cluster.processes.values())
print(f"{exit_count} servers have exited")
sys.exit(int(exit_count > 1 or any(violations.values()) or direct_bytes >= UNION_BYTES))
