"""With `--wait-for-holders`, SIGKILL does not end a large call that waits in a mount which cannot see its process.

Trigger: the mount runs in a PID namespace of its own. The only holder of the second part of a file is down for 50 s. A `read`
starts 2 MiB before that part, and its process gets SIGKILL. The mount cannot tell that from a handled signal.
Expected: the process ends within 10 s. Failure: it ends after the outage. CONTROL=1 kills no holder.
"""

import subprocess
import time

from harness.file_tree import MIB, create_content, measure_call, publish_halves
from harness.local_cluster import start_cluster
from harness.mount_outages import PID_NAMESPACE_PREFIX, start_observed_mount, stop_server
from harness.script import run_reproduction

KILL_DEADLINE_S = 10
OPTION = "--wait-for-holders=0"


def find_violations():
    with start_cluster(node_count=2) as cluster:
        publish_halves(cluster, "a@1", "a", create_content(4 * MIB), 2 * MIB)
        with start_observed_mount(cluster, OPTION, prefix=PID_NAMESPACE_PREFIX) as mount, stop_server(cluster, "node-1"):
            reader = subprocess.Popen(["dd", f"if={mount.path}/a@1/a", "of=/dev/null", "bs=4M"])
            while reader.poll() is None and not mount.list_report_times():
                time.sleep(0.1)
            reader.kill()
            if (duration_s := measure_call(reader.wait)[1]) > KILL_DEADLINE_S:
                yield f"the reader has ended {duration_s:.0f} s after SIGKILL"


run_reproduction(find_violations)
