"""`cep publish --remove` must not exit with 0 while the file stays in the version.

Trigger: `ocean@v2` is sealed. Its publication is repeated with `--remove embargoed.nc`.
Expected: status 2, as for `--remove` without a path. CONTROL=1 repeats the publication before the seal.
"""

from harness.access import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    cluster = start_cluster("a")
    cluster.publish_tree("ocean@v1", {"step-0.nc": b"0", "embargoed.nc": b"1"}, "a")
    path = cluster.write_tree("step", {"step-1.nc": b"2"})
    arguments = ["publish", "ocean@v2", path, "--node", cluster.directory / "a", "--parent=ocean@v1"]
    cluster.run_command(*arguments)
    if not IS_CONTROL:
        cluster.run_command("seal", "ocean@v2")
    status = cluster.run_as(cluster.config, *arguments, "--remove=embargoed.nc").returncode
    cluster.run_command("seal", "ocean@v2")
    if status == 0 and "embargoed.nc" in cluster.download_tree(cluster.config, "ocean@v2")[1]:
        yield "`publish --remove` and `seal` exit with 0, and the version has the file"


run_reproduction(find_violations)
