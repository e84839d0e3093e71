"""`cep node --data DIR` accepts a directory with a user's files, and deletes `versions/NUMBER/` and `incoming/*`.

CONTROL=1 uses the directories `releases/` and `uploads/`. A node that refuses the directory passes.
"""

import time

from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("other")
root = cluster.directory / "storage"
versions, incoming = ("releases", "uploads") if IS_CONTROL else ("versions", "incoming")
paths = [root / versions / "2024" / "thetao.nc", root / versions / "1" / "basin" / "so.nc", root / incoming / "cruise.nc"]
for path in paths:
    path.parent.mkdir(parents=True)
    path.write_bytes(generate_bytes(1000))
cluster.publish_path("ocean@2024", paths[0].parent, "other")
cluster.run_command("seal", "ocean@2024")
cluster._add_server("node", root.name, (), [])
time.sleep(5)
print((cluster.directory / "storage.log").read_text())
deleted = [str(path.relative_to(root)) for path in paths if not path.exists()]
exit_with_verdict(bool(deleted), f"the node has deleted {deleted}")
