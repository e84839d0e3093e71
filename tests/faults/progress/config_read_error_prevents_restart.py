"""One EIO on the read of a valid configuration exits with 2, after which the units never restart.

CONTROL=1 injects no error.
"""

import subprocess

from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("holder")
statuses = []
for name, role in (("holder", "node"), ("scheduler-0", "scheduler")):
    cluster.kill_server(name)
    injection = [] if IS_CONTROL else ["-e", "inject=read:error=EIO:when=1"]
    prefix = ["strace", "-f", "-o", "/dev/null", "-P", str(cluster.config.with_name(f"{role}.toml")), *injection]
    result = subprocess.run([*prefix, "timeout", "3", *cluster.commands[name]], capture_output=True, text=True)
    print(f"{role}: status {result.returncode}: {result.stderr.splitlines()[-1]}")
    statuses.append(result.returncode)
exit_with_verdict(2 in statuses, "a temporary I/O error has the status of RestartPreventExitStatus")
