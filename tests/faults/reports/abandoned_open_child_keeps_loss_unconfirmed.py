"""A request for bytes that their only holder has lost must end with status 3 (docs/guarantees.md).

Trigger: the node has a publication of a child that is never sealed. A sibling is sealed, and the node loses its index of that one.
Expected: `cep get` of the sibling exits with 3. CONTROL=1 removes the open child first.
"""

import shutil
from collections.abc import Iterator

from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster


def find_violations() -> Iterator[str]:
    cluster = start_cluster("holder", scheduler_count=1)
    content, path = generate_bytes(100_000), cluster.directory / "file"
    path.write_bytes(content)
    cluster.publish_file("run@step-0", b"first", "holder", file_name="first")
    cluster.publish_path("run@step-1", path, "holder", "--as=a", "--parent=run@step-0")
    earlier_directories = set((cluster.directory / "holder" / "versions").iterdir())
    cluster.publish_path("run@step-2", path, "holder", "--as=a", "--parent=run@step-0")
    cluster.run_command("seal", "run@step-2")
    if IS_CONTROL:
        cluster.run_command("rm", "run@step-1")
    cluster.stop_node("holder")
    (directory,) = set((cluster.directory / "holder" / "versions").iterdir()) - earlier_directories
    shutil.rmtree(directory)
    cluster.start_node("holder")
    if (status := cluster.download_file("run@step-2", content, 50)) != 3:
        yield f"`cep get` of the lost file has the status {status}"


run_reproduction(find_violations)
