"""SIGTERM must make all received bytes durable, but writes on other threads can end after the last sync.

Trigger: SIGTERM during each of 40 downloads. CONTROL=1 pauses the holder first, so that no write is pending.
"""

import shutil
import signal
import sys
import time

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_for_runs, wait_until
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data, differences = Cluster(), generate_bytes(128 * MIB), []
cluster.add_holder("holder")
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
for index in range(40):
    run = cluster.start_get("data@v1", f"output-{index}", data)
    wait_until(lambda run=run: run.events, "acknowledgement")
    if IS_CONTROL:
        cluster.processes["holder"].send_signal(signal.SIGSTOP)
    time.sleep(0.3 if IS_CONTROL else 0.02)
    run.process.terminate()
    wait_for_runs([run], 20)
    run.process.wait()
    cluster.processes["holder"].send_signal(signal.SIGCONT)
    summary = run.get_summary()
    if summary["state"] == "retry":
        differences.append(summary["received_bytes"] - summary["durable_bytes"])
    shutil.rmtree(f"{run.output}.cep")
    run.output.unlink(missing_ok=True)
print("received_bytes - durable_bytes:", differences)
sys.exit(int(any(differences)))
