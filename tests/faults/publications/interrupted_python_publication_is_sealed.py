"""`Client.publish` raises `KeyboardInterrupt`, and its publication still replaces an acknowledged one.

Trigger: each fdatasync takes 2 s, as on a busy disk, and SIGINT arrives during that of the confirmation.
Expected: after the exception, the seal fails or has the acknowledged content.
CONTROL=1 sends SIGINT during the first fdatasync.
"""

import os
import signal
import subprocess
import time

from harness.recorder import wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster
from harness.upgrades import run_logged

cluster = start_cluster("holder")
node_directory, paths = cluster.directory / "holder", [cluster.directory / x for x in ("acknowledged", "cancelled")]
for path in paths:
    path.write_text(path.name)
cluster.publish_path("ocean@v1", paths[0], "holder", "--as=a")
script = "import cep, sys; cep.Client(sys.argv[1]).publish('ocean@v1', *sys.argv[2:], file_name='a'); print('returned')"
command = ["strace", "-D", "-f", "-qq", "-o/dev/null", "--inject=fdatasync,fsync:delay_enter=2s", os.environ["CEP_PYTHON"]]
command += ["-c", script, cluster.config, paths[1], node_directory]
publisher = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def is_syncing():
    if IS_CONTROL:
        return any(node_directory.glob("incoming/*.hashes"))
    return any(path.read_bytes() == b"c" for path in node_directory.glob("incoming/*.marker"))


wait_until(is_syncing, "sync")
time.sleep(0.3)
publisher.send_signal(signal.SIGINT)
output, error = publisher.communicate(timeout=60)
print(repr(output), error[-200:])
if "returned" in output:
    exit_with_verdict(False, "")
assert "KeyboardInterrupt" in error, "the publisher has failed for another reason"
run_logged(cluster, "seal", "ocean@v1", "--expect-files", 1)
content = run_logged(cluster, "get", "ocean@v1", "-o", "-").stdout
exit_with_verdict(content == "cancelled", "a publication that has raised an exception is sealed")
