"""A slow fsync stops the writes of a download, so it receives only one pull window per fsync.

Trigger: each fdatasync of the payload takes 3 s (injected by strace), as on a busy shared file system.
CONTROL=1 injects no delay.
Expected: 16 MB at 4 MB/s take about 10 s.
Failure: the download is incomplete after 20 s.
"""

from harness.downloads import publish_files, start_cluster
from harness.recorder import generate_bytes, wait_for_runs
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster(holder_count=0)
cluster.add_holder("holder-0", "--upload-limit", "4MB")
expected = generate_bytes(16_000_000)
publish_files(cluster, "ocean@v1", {"a": expected})
output = cluster.directory / "output"
prefix = ["strace", "-f", "--seccomp-bpf", "-o", cluster.directory / "trace", "-P", f"{output}.cep/payload"]
prefix += ["--trace=fdatasync"] + ([] if IS_CONTROL else ["--inject=fdatasync:delay_exit=3s"])
run = cluster.start_get("ocean@v1", output, expected, prefix=prefix)
wait_for_runs([run], 20)
exit_with_verdict(not run.verify_output(), f"{run.get_maximum('received_bytes')} bytes after {run.get_duration():.1f} s")
