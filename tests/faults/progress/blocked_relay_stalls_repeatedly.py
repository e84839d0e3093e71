"""A relay whose disk is blocked delays a stream again after each cancelled pull.

Trigger: a complete download lingers, and reads of its output block. A stream then reads the version.
Expected: the stream completes from the holder within 60 s. CONTROL=1 does not block the reads.
"""

import subprocess
import sys
import threading

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_for_runs
from harness.reports import describe_run, start_stream
from harness.scale import mount_blocking_filesystem
from harness.script import IS_CONTROL

enter_namespaces()
cluster, data = Cluster(), generate_bytes(64 * MIB)
cluster.add_holder("holder", "--upload-limit=4MB")
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
flag_path = mount_blocking_filesystem(cluster, "disk")
relay = cluster.start_get("data@v1", "disk/relay", data, "--linger=10m")
wait_for_runs([relay], 90)
assert relay.verify_output(), "the relay is incomplete"
subprocess.run(["dd", f"if={relay.output}", "iflag=nocache", "count=0", "status=none"], check=True)
flag_path.write_text("" if IS_CONTROL else "read")
run = start_stream(cluster, "data@v1", data, "--window=4MiB")
threading.Thread(target=run.process.stdout.raw.readall, daemon=True).start()
wait_for_runs([run], 150)
print(f"{describe_run(run, run.started_at)}, relayed {run.get_maximum('relayed_bytes')}")
is_complete = run.get_summary().get("state") == "complete" and run.get_duration() < 60
flag_path.unlink()
sys.exit(int(not is_complete))
