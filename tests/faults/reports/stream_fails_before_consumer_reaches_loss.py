"""A stream exits with 3 for bytes that are available when its consumer reaches them.

Trigger: a stream has 900 kB on one holder and the rest on another, which is down for the first 30 s.
The consumer reads nothing for 45 s. CONTROL=1 puts 9 MB on the first holder, more than the pipe takes.
Expected: the report is withdrawn, and the consumer gets every byte with status 0.
Failure: status 3 after 45 s, with a report of a holder that has been back for 15 s. Bytes in the pipe
(which cep enlarges to 1 MiB) and in the pending write (1 MiB) count as consumed.
"""

import subprocess
import time

from harness.downloads import run_get, start_cluster
from harness.recorder import BINARY, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster(2)
expected, boundary = generate_bytes(10_000_000), 9_000_000 if IS_CONTROL else 900_000
cluster.publish_parts("ocean@v1", expected, [("holder-0", 0, boundary), ("holder-1", boundary, len(expected))])
cluster.kill_server("holder-1")
command = [BINARY, "get", "--config", cluster.config, "ocean@v1", "--output", "-"]
process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
time.sleep(30)
cluster.start_server("holder-1")
time.sleep(15)
assert run_get(cluster, "ocean@v1", "--dry-run")[0] == 0, "holder-1 has not returned"
actual, stderr = process.communicate(timeout=60)
assert process.returncode in (0, 3), stderr
exit_with_verdict(actual != expected, f"status {process.returncode} with {len(actual)} of {len(expected)} bytes")
