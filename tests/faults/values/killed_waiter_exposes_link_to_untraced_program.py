"""A mount that may not trace `readlink` gives it the substitute link, in order to release a killed process behind it.

Trigger: the scheduler is down. `readlink` looks up a new name, and `cat` of that name gets SIGKILL.
Expected: `readlink` waits, and then prints nothing. CONTROL=1 kills no reader.
"""

import signal
import subprocess
import time

from harness.file_tree import write_files
from harness.local_cluster import start_cluster
from harness.mount_outages import UNTRACING_PREFIX, start_observed_mount
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster, start_observed_mount(cluster, prefix=UNTRACING_PREFIX) as mount:
        directory = mount.path / cluster.create_version(write_files(cluster, {"a": b"data"}))
        directory.stat()
        cluster.send_signal("scheduler-0", signal.SIGKILL)
        processes = []
        for program in ("readlink", "cat"):
            processes.append(subprocess.Popen([program, directory / "a"], stdout=subprocess.PIPE))
            time.sleep(3)
        if not IS_CONTROL:
            processes[1].kill()
            processes[1].wait(60)
        cluster.start_processes()
        if output := processes[0].communicate(timeout=60)[0]:
            yield f"readlink prints {output!r}"
        processes[1].wait(60)


run_reproduction(find_violations)
