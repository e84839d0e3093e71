"""`cep get --overwrite` of one file deletes a directory of the user's own files.

Trigger: an earlier download to OUTPUT has left `OUTPUT.cep/`, as every download does. The user has
removed OUTPUT and created a directory of that name. Three cases: the state of the same request, the
state of another request, and a directory that is created while the transfer runs.
Expected (docs/outputs.md, "A directory of your own files ..."): status 2, and an unchanged directory.
Failure: status 0, and the directory is deleted with all files in it.
CONTROL=1 removes `OUTPUT.cep/` and creates the directory before the transfer starts.
"""

import shutil
import sys

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_until
from harness.script import get_parameter

enter_namespaces()
is_control = get_parameter("CONTROL", 0)
cluster, data = Cluster(scheduler_count=1), generate_bytes(2 * MIB)
cluster.add_holder("holder")
cluster.publish_parts("ocean@v1", data, [("holder", 0, len(data))])


def create_user_directory(path):
    (path / "plots").mkdir(parents=True)
    (path / "plots" / "notes.txt").write_text("the only copy")


def report_case(label, output, status):
    is_deleted = not (output / "plots" / "notes.txt").exists()
    print(f"{label}: status {status}, user files {'DELETED' if is_deleted else 'unchanged'}")
    return is_deleted


deletion_count = 0
for label, options in [("same_request", []), ("other_request", ["--range", "0:1000"])]:
    output = cluster.directory / label
    cluster.run_command("get", "ocean@v1", "--output", output)
    output.unlink()
    if is_control:
        shutil.rmtree(f"{output}.cep")
    create_user_directory(output)
    result = cluster.run_command("get", "ocean@v1", "--output", output, "--overwrite", *options, check=False)
    deletion_count += report_case(label, output, result.returncode)

output = cluster.directory / "created_during_transfer"
if is_control:
    create_user_directory(output)
run = cluster.start_get("ocean@v1", output.name, data, "--overwrite", "--download-limit", "500kB")
if not is_control:
    wait_until(lambda: run.get_maximum("received_bytes"), "received byte")
    create_user_directory(output)
deletion_count += report_case(output.name, output, run.process.wait(60))
sys.exit(int(deletion_count > 0))
