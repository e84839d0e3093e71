"""After a completed `--update` and a power loss, one edit makes the next update delete the mirror's journal.

Trigger: a tree is updated to a version with the same file lengths, and the disk loses power after status 0. The user
edits one file. The next update refuses with 2, and the user moves that file out, as the error advises.
Expected: the update then completes. CONTROL=1 omits the power loss.
"""

from harness import downloads, power, recorder, script, storage


def find_violations():
    recorder.enter_namespaces()
    cluster = power.PowerCluster(1)
    cluster.add_nodes("holder")
    cluster.add_disk("worker")
    for index in (1, 2, 3):
        files = {name: recorder.generate_bytes(30_000, f"{name}{index}") for name in "abc"}
        downloads.publish_files(cluster, f"run@v{index}", files, holder="holder")
    output = cluster.directory / "worker" / "mirror"
    for version in ("run@v1", "run@v2"):
        cluster.run_command("get", version, "--update", "-o", output)
    if not script.IS_CONTROL:
        cluster.cut_power(["worker"], lambda: None, 0)
    cluster.run_command("verify", output)
    storage.flip_byte(output / "a", 0)
    assert downloads.run_get(cluster, "run@v3", "--update", "-o", output)[0] == 2
    (output / "a").rename(output.with_name("edited"))
    status, summary = downloads.run_get(cluster, "run@v3", "--update", "-o", output)
    if status:
        yield f"the update exits with {status} although the remaining files are unmodified: {summary['error']}"


script.run_reproduction(find_violations)
