"""A kill while an update turns its payload into a tree discards all durable bytes.

Trigger: the download of a version with one file is interrupted. `--update` to a version with a further file is killed
at its second rename (strace). Expected: the rerun resumes the durable bytes. CONTROL=1 kills it at its third rename.
"""

import subprocess

from harness import downloads, recorder, script


def find_violations():
    cluster = downloads.start_cluster()
    data, output = recorder.generate_bytes(4 * recorder.MIB), cluster.directory / "mirror"
    downloads.publish_files(cluster, "run@1", {"a": data})
    downloads.publish_files(cluster, "run@2", {"a": data, "b": b"1"})
    run = cluster.start_get("run@1", "mirror", data, "--update", "--download-limit=1MB")
    recorder.wait_until(lambda: run.get_maximum("durable_bytes") > recorder.MIB, "durable bytes")
    run.process.terminate()
    assert run.process.wait() == 4
    injection = f"inject=rename:signal=KILL:when={3 if script.IS_CONTROL else 2}"
    command = [recorder.BINARY, "--config", cluster.config, "get", "run@2", "-o", output, "--update"]
    assert subprocess.run(["strace", "-f", "-o", "/dev/null", "-e", "trace=rename", "-e", injection, *command]).returncode == -9
    status, summary = downloads.run_get(cluster, "run@2", "-o", output, "--update")
    assert status == 0
    print(sorted(x.name[:12] for x in (cluster.directory / "mirror.cep").iterdir()))
    if summary["resumed_bytes"] < run.get_maximum("durable_bytes"):
        yield f"the rerun resumes {summary['resumed_bytes']} of {run.get_maximum('durable_bytes')} durable bytes"


script.run_reproduction(find_violations)
