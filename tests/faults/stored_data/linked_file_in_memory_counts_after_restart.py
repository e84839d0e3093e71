"""After a restart, the status counts a published file that is in memory behind a symbolic link.

Trigger: a replica, or its directory, is moved to tmpfs and replaced by a link. The node sees the change, and then restarts.
Expected: the version has one copy, before and after the restart.
"""

import time

from harness.recorder import MIB, generate_bytes, run_shell
from harness.script import exit_with_verdict
from harness.storage import start_cluster

DATA = generate_bytes(MIB)
cluster, problems = start_cluster("a", "b", scheduler_count=1), []
run_shell(f"cd {cluster.directory}; mkdir memory; mount -t tmpfs none memory")
moved_paths = {"file": "file/a", "directory": "directory"}


def check_single_copies(description):
    for name in moved_paths:
        deadline = time.monotonic() + 15
        while cluster.get_availability(f"{name}@v1") != {"single_copy_bytes": MIB, "unavailable_bytes": 0}:
            if time.monotonic() > deadline:
                problems.append(f"a {name} in memory counts {description}")
                break
            time.sleep(0.2)


for name, path in moved_paths.items():
    (cluster.directory / name).mkdir()
    (cluster.directory / name / "a").write_bytes(DATA)
    cluster.publish_path(f"{name}@v1", cluster.directory / name, "b")
    cluster.publish_file(f"{name}@v1", DATA, "a")
    run_shell(f"cd {cluster.directory}; cp -r {path} memory/{name}; rm -r {path}; ln -s $PWD/memory/{name} {path}")
    assert cluster.run_json("scrub", f"{name}@v1")[0] == 0, "the moved file is not intact"
check_single_copies("before the restart")
# The monitor stores the new fingerprints, so that nothing looks changed after the restart.
time.sleep(5)
cluster.stop_node("b")
cluster.start_node("b")
for name in moved_paths:
    assert cluster.run_dry_run(f"{name}@v1") == 0, "the version is unavailable"
# A node that has yet to announce its versions would leave one copy too.
time.sleep(3)
check_single_copies("after the restart")
exit_with_verdict(bool(problems), "; ".join(problems))
