"""A node that cannot open a published file accepts and seals it, unless it is the publication's first.

The node runs as another user than `cep publish`, as with `User=cep` and sudo. CONTROL=1 makes the file readable.
"""

import time

from harness.recorder import MIB, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster()
run_shell(f"cd {cluster.directory}; chmod 755 . config; mkdir holder data; chown 65534 holder config/node.toml")
cluster.add_holder("holder", prefix=["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"])
data = generate_bytes(MIB)
for name, mode in (("README", 0o644), ("a", 0o644 if IS_CONTROL else 0o600)):
    (cluster.directory / "data" / name).write_bytes(data)
    (cluster.directory / "data" / name).chmod(mode)
options = [cluster.directory / "data", "--node", cluster.directory / "holder"]
statuses = [cluster.run_command(*x, check=False).returncode for x in (["publish", "ocean@v1", *options], ["seal", "ocean@v1"])]
print("publish and seal:", statuses)
if any(statuses):
    exit_with_verdict(False, "")
time.sleep(5)
print(cluster.get_availability("ocean@v1"))
cluster.run_dry_run("ocean@v1")
exit_with_verdict(cluster.download_file("ocean@v1", data) != 0, "a sealed, unchanged file is reported as corrupt")
