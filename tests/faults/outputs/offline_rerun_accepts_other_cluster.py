"""While the schedulers pause for 3 s, a rerun accepts the output of another cluster.

Trigger: a test cluster and a production cluster both have `ocean@v1`, with different bytes. An output
was downloaded from the first. `cep get ocean@v1 --overwrite -- COMMAND` then runs against the second,
whose leader is paused for 6 s. CONTROL=1 leaves out the pause.
Expected: the second cluster's bytes, or status 4.
Failure: status 0, and COMMAND reads the first cluster's bytes. The state does not name its cluster.
"""

import signal
import threading

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import Cluster
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

test_cluster = start_cluster()
publish_files(test_cluster, "ocean@v1", {"a": b"test data"})
output = test_cluster.directory / "output"
assert run_get(test_cluster, "ocean@v1", "--output", output)[0] == 0
for name in test_cluster.processes:
    test_cluster.kill_server(name)

cluster = Cluster(get_parameter("SCHEDULER_COUNT", 1))
cluster.add_holder("holder-0")
publish_files(cluster, "ocean@v1", {"a": b"production data"})
if not IS_CONTROL:
    leader = cluster.processes[cluster.get_leader()]
    leader.send_signal(signal.SIGSTOP)
    threading.Timer(6, leader.send_signal, [signal.SIGCONT]).start()
result = cluster.run_command("get", "ocean@v1", "--output", output, "--overwrite", "--", "cat", output, check=False)
assert result.returncode in (0, 4), result.stderr
is_wrong = result.returncode == 0 and result.stdout != "production data"
exit_with_verdict(is_wrong, f"status {result.returncode}, and COMMAND has read {result.stdout!r}")
