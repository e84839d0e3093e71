"""A restore of the schedulers must delete no copy (docs/repair.md).

Trigger: the backup has the target 2. The target is then raised to 3, and repair adds a copy. All schedulers are restored.
Expected: 15 s later, both pinned copies exist. One is deleted once the target is set again.
CONTROL=1 takes the backup after the third copy.
"""

import time
from collections.abc import Iterator

from harness.recorder import MIB, enter_namespaces, generate_bytes, wait_until
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations() -> Iterator[str]:
    enter_namespaces()
    cluster = SchedulerCluster()
    for name in ("a", "b", "c"):
        cluster.add_holder(name)

    def count_pinned_copies() -> int:
        return len(list(cluster.directory.glob("*/versions/*/*.data")))

    cluster.publish_file("ocean@v1", generate_bytes(4 * MIB), "a")
    for copy_count in (2, 3):
        cluster.run_command("dataset", "set", "ocean", f"--copies={copy_count}")
        wait_until(lambda count=copy_count: count_pinned_copies() == count - 1, f"{copy_count} copies")
        time.sleep(2)
        if copy_count == 2 or IS_CONTROL:
            cluster.create_backups("backup")
    cluster.restore_backups("backup")
    restored_at = time.monotonic()
    while time.monotonic() < restored_at + 15:
        if count_pinned_copies() < 2:
            yield f"repair has deleted a copy {time.monotonic() - restored_at:.1f} s after the restore, before `cep recover`"
            return
        time.sleep(0.1)
    cluster.run_command("dataset", "set", "ocean", "--copies=2")
    wait_until(lambda: count_pinned_copies() == 1, "deletion under the new target")


run_reproduction(find_violations)
