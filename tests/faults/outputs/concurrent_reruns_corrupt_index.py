"""Concurrent reruns with `--index` fail, or give COMMAND a corrupt index.

Trigger: no fault. 64 tasks run the same `cep get --index -- COMMAND` on one complete output at once.
CONTROL=1 runs them one after another.
Expected: each exits with 0 and COMMAND reads the right index, or exits with 4 (locked).
Failure: some exit with 1 (No such file or directory), and COMMAND of others reads a truncated index. The lock
is released before the index is written, so all write the same temporary file `OUTPUT.cep/index`.
"""

import collections
import json
import shutil
import subprocess

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import BINARY, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

WRONG_INDEX_STATUS = 77
cluster = start_cluster()
publish_files(cluster, "ocean@v1", {"a": generate_bytes(2_000_000)})
selection, output = cluster.directory / "selection.json", cluster.directory / "output"
selection.write_text(json.dumps([[index * 100, 1 + index * index % 89] for index in range(300)]))
arguments = ["ocean@v1", "--selection", selection, "--output", output, "--index"]
assert run_get(cluster, *arguments)[0] == 0
expected_index = shutil.copy(f"{output}.index.json", cluster.directory / "expected.json")
script = f'cmp -s "$CEP_OUTPUT.index.json" {expected_index} || exit {WRONG_INDEX_STATUS}'
command = [BINARY, "get", "--config", cluster.config, *arguments, "--", "sh", "-c", script]
statuses = collections.Counter()
for _ in range(20):
    processes = []
    for _ in range(64):
        processes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        if IS_CONTROL:
            processes[-1].wait(60)
    statuses.update(process.wait(60) for process in processes)
exit_with_verdict(statuses[1] + statuses[WRONG_INDEX_STATUS] > 0, f"runs by status: {dict(statuses)}")
