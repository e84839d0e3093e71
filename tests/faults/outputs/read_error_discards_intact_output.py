"""One failed read during a rerun makes an intact output count as modified.

Trigger: the same command runs again on its complete output, and one `pread` of that output fails with EIO
(injected by strace). CONTROL=1 injects nothing.
Expected: status 1, or status 0 with only the unreadable block sent again. The output is kept.
Failure: without `--overwrite`, status 2 ("does not match its request"). With it, the journal is deleted and
every byte is sent again. With `--allow-partial` too and the holder dead, an empty file replaces the output,
which was the last copy.
"""

import json
import subprocess

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import BINARY, MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
expected = generate_bytes(16 * MIB)
publish_files(cluster, "ocean@v1", {"a": expected})
violation_count = 0
for index, options in enumerate([[], ["--overwrite"], ["--overwrite", "--allow-partial"]]):
    output = cluster.directory / f"output-{index}"
    arguments = ["ocean@v1", "--output", output, *options]
    assert run_get(cluster, *arguments)[0] == 0
    if "--allow-partial" in options:
        cluster.kill_server("holder-0")
    command = ["strace", "-f", "-o", cluster.directory / "trace", "-P", output, "--trace=pread64"]
    command += [] if IS_CONTROL else ["--inject=pread64:error=EIO:when=3"]
    command += [BINARY, "get", "--config", cluster.config, "--json", *arguments]
    result = subprocess.run(command, capture_output=True, timeout=90)
    received_bytes = json.loads(result.stdout.splitlines()[-1])["received_bytes"]
    print(f"{options}: status {result.returncode}, {received_bytes} bytes sent again, {output.stat().st_size} kept")
    violation_count += result.returncode == 2 or received_bytes > 4 * MIB or output.read_bytes() != expected
exit_with_verdict(violation_count > 0, f"{violation_count} of 3 reruns treated the intact output as modified")
