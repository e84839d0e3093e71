"""Where locks exclude only one host, a worker exits with 0 on the bytes of another request.

Trigger: a second `cep get --overwrite` of another version starts while the first one is about to rename its
tree. Removing `OUTPUT.cep/lock` hides the first one's lock, as `localflock` does. CONTROL=1 leaves the lock.
Expected: a run that exits with 0 has delivered its own version.
Failure: the first run renames the second one's payload, and exits with 0.
"""

import subprocess

from harness.downloads import publish_files, start_cluster
from harness.recorder import BINARY, MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
expected = generate_bytes(200 * MIB)
publish_files(cluster, "ocean@v1", {"a": expected, "b": b"1"})
publish_files(cluster, "ocean@v2", {"a": expected[::-1], "b": b"2"})
output, state = cluster.directory / "output", cluster.directory / "output.cep"


def start_download(version, delay_s):
    """Start a download whose syncs of the journal take `delay_s`."""
    command = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-P", state / "journal", "--trace=fdatasync"]
    command += [f"--inject=fdatasync:delay_exit={delay_s}s", BINARY, "get", "--config", cluster.config, version]
    return subprocess.Popen([*command, "--output", output, "--overwrite", "--json"], stdout=subprocess.PIPE)


first = start_download("ocean@v1", 3)
payload = state / "payload" / "a"
wait_until(lambda: payload.exists() and payload.read_bytes() == expected, "complete payload")
if not IS_CONTROL:
    (state / "lock").unlink()
second = start_download("ocean@v2", 8)
first_status = first.wait(60)
is_wrong = first_status == 0 and (output / "a").read_bytes() != expected
second_status = second.wait(60)
is_wrong |= second_status == 0 and (output / "a").read_bytes() != expected[::-1]
exit_with_verdict(is_wrong, f"statuses {first_status} and {second_status}")
