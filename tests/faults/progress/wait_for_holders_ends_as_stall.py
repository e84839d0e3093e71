"""`--wait-for-holders` ends with status 4 instead of 3 if it is not below `--stall-timeout`.

Trigger: the only holder is killed. 32 workers have `--stall-timeout 30` and waits of 30 to 34 s. The
example in docs/batch-jobs.md has the same relation (`--wait-for-holders 10m`, default stall timeout).
CONTROL=1 sets a stall timeout of one hour.
Expected: every worker exits with 3 (`unavailable`) after the wait.
Failure: some exit with 4 (`retry`), so a job that is requeued on status 4 runs again.
"""

import collections

from harness.downloads import publish_files, start_cluster
from harness.recorder import MIB, generate_bytes, wait_for_runs
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
publish_files(cluster, "ocean@v1", {"a": generate_bytes(MIB)})
cluster.kill_server("holder-0")
options = ["--stall-timeout", 3600 if IS_CONTROL else 30, "--wait-for-holders"]
runs = [cluster.start_get("ocean@v1", f"output-{x}", b"", *options, f"{30_000 + x * 137}ms") for x in range(32)]
wait_for_runs(runs, 100)
assert all(run.list_reports() for run in runs), "a worker has not reported the loss"
statuses = collections.Counter(run.process.wait(10) for run in runs)
print({run.get_summary().get("error") for run in runs})
exit_with_verdict(set(statuses) != {3}, f"workers by exit status: {dict(statuses)}")
