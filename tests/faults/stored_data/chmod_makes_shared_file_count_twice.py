"""`cep replicate --copies 2` counts one file twice if its change time moves between the checks of its two nodes.

Trigger: two nodes publish one file. While the second is paused for 1 s, and the first has been checked, the owner runs
`chmod`. The order of the checks is random, so up to 10 versions are tried. CONTROL=1 omits the `chmod`.
Expected: after status 0, the version survives the deletion of that file.
"""

import signal
import time

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

cluster = start_cluster("first", "second", "spare")
data = generate_bytes(MIB)
for index in range(10):
    version, path = f"ocean@v{index}", cluster.directory / f"shared-{index}.bin"
    path.write_bytes(data)
    for name in ("first", "second"):
        cluster.publish_path(version, path, name, "--as=a")
    cluster.run_command("seal", version)
    cluster.processes["second"].send_signal(signal.SIGSTOP)
    command = cluster.start_command("replicate", version, "--copies", 2)
    time.sleep(1)
    if not IS_CONTROL:
        path.chmod(0o444)
    cluster.processes["second"].send_signal(signal.SIGCONT)
    print(command.communicate(timeout=60)[0].strip())
    assert command.returncode == 0, "the replication has failed"
    path.unlink()
    if cluster.run_json("scrub", version)[0] == 3:
        exit_with_verdict(cluster.download_file(version, data) != 0, "one deletion has lost a version with 2 confirmed copies")
exit_with_verdict(False, "")
