"""At their thread limit, one `cep status` ends every scheduler.

Trigger: idle schedulers run as a user that can start no further thread (RLIMIT_NPROC), and a reader asks for
the status.
Expected: the schedulers keep running.
Failure: they panic in tokio's `spawn_blocking` and exit.
CONTROL=1 leaves the limit unchanged.
"""

import os
import subprocess
import sys
import time

from harness.publishing import Cluster, enter_environment
from harness.recorder import run_shell, wait_until
from harness.script import IS_CONTROL

USER_ID = 61_234
USER_PREFIX = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]

os.environ["RUST_BACKTRACE"] = "0"
enter_environment()
cluster = Cluster()
for name in cluster.schedulers:
    cluster.kill_server(name)
run_shell(f"chown -R {USER_ID} {cluster.directory}")
for name in cluster.schedulers:
    cluster.commands[name][:0] = USER_PREFIX
    cluster.start_server(name)
wait_until(cluster.get_leader, "leader")
# tokio ends a blocking thread that has been idle for 10 s.
time.sleep(13)
for process in [] if IS_CONTROL else cluster.processes.values():
    subprocess.run([*USER_PREFIX, "prlimit", f"--pid={process.pid}", "--nproc=1:"], check=True)
time.sleep(2)
assert not cluster.list_exited_servers(), "a scheduler has exited before the status call"
cluster.run_logged("status", config=cluster.config.with_name("reader.toml"))
time.sleep(1)
for name in cluster.list_exited_servers():
    print(name, "has exited:", cluster.read_log(name).partition("panicked")[2].splitlines()[1:2])
sys.exit(1 if cluster.list_exited_servers() else 0)
