"""The user changes an output after the last check of `cep get --update`, and before its replacement.

Trigger: strace stops the update at the rename that precedes the exchange. The user then adds a file to a tree and edits one, or
edits a single file. The file system has RENAME_EXCHANGE, or lacks it. CONTROL=1 changes nothing.
Expected: the output is that of the new version. Exactly the changed files are beside it, and a warning names that path.
Failure: a changed file is deleted.
"""

import itertools
import os
import signal
import subprocess
import time

from harness import recorder
from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import wait_until
from harness.script import IS_CONTROL, exit_with_verdict

cluster, failures = start_cluster(), []
publish_files(cluster, "run@1", {"d/edited": b"first", "d/removed": b"1", "linked": b"equal"})
publish_files(cluster, "run@2", {"d/edited": b"second", "linked": b"equal"})


def read_files(root):
    return {str(path.relative_to(root)): path.read_bytes() for path in [root, *root.rglob("*")] if path.is_file()}


def run_interrupted_update(arguments, output, has_exchange, changes):
    """Return the exit status and the log of an update that has been stopped for `changes`."""
    state = output.with_suffix(".cep")
    injections = ["rename:signal=STOP"] + ([] if has_exchange else ["renameat2:error=EINVAL"])
    command = ["strace", "-f", "-o", "/dev/null", "-P", state / "payload", "-P", output, *(f"-einject={it}" for it in injections)]
    command += [recorder.BINARY, "--config", cluster.config, "get", "run@2", *arguments, "--update"]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, start_new_session=True)
    wait_until(lambda: any(state.glob("exchange-*")), "rename of the payload")
    for name, content in changes.items():
        (output / name).write_bytes(content)
    while process.poll() is None:
        os.killpg(process.pid, signal.SIGCONT)
        time.sleep(0.05)
    return process.returncode, process.stderr.read()


for index, (is_tree, has_exchange) in enumerate(itertools.product([True, False], repeat=2)):
    output = cluster.directory / f"mirror-{index}"
    arguments = [*([] if is_tree else ["d/edited"]), "--output", output]
    assert run_get(cluster, "run@1", *arguments)[0] == 0, "the first download has failed"
    changes = {} if IS_CONTROL else {"d/edited": b"FIRST", "d/own": b"notes"} if is_tree else {".": b"FIRST"}
    status, log = run_interrupted_update(arguments, output, has_exchange, changes)
    expected = {"d/edited": b"second", "linked": b"equal"} if is_tree else {".": b"second"}
    kept_path = output.with_suffix(".kept-1")
    actual = (status, read_files(output), read_files(kept_path), str(kept_path) in log)
    if actual != (0, expected, changes, bool(changes)):
        failures.append(f"{is_tree=}, {has_exchange=}: {actual}, {log}")
exit_with_verdict(bool(failures), f"failures: {failures}")
