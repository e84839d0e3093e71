"""At its thread limit, a node with a blocked disk ends a request for a file on a healthy disk with status 3.

Trigger: the node's user reaches `ulimit -u`. A worker requests 8 files whose reads block. Another worker then requests
another version, which is on a local disk and not in the page cache.
Expected: it does not end as unavailable within 100 s, and completes once a thread is free.
CONTROL=1 leaves the limit out.
"""

import os
import secrets
import subprocess
import sys
import time
from pathlib import Path

from harness import scale
from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, run_shell, wait_for_runs, wait_until
from harness.reports import describe_run
from harness.script import IS_CONTROL, PYTHON

USER_ID = 100_000 + secrets.randbelow(1_000_000)
USER_PREFIX = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]

enter_namespaces()
os.umask(0)
cluster, data = Cluster(), generate_bytes(4 * MIB)
source, mount_point, flag_path = (cluster.directory / name for name in ("source", "mount", "flag"))
run_shell(f"mkdir {source} {mount_point}; chmod -R a+rwX {cluster.directory}")
for index in range(8):
    (source / str(index)).write_bytes(data[:1000])
program = Path(scale.__file__).with_name("blocking_filesystem.py").read_text()
program = program.replace("use_ino=True", "use_ino=True, allow_other=True, direct_io=True")
cluster.processes["filesystem"] = subprocess.Popen([PYTHON, "-c", program, source, mount_point, flag_path])
wait_until(mount_point.is_mount, "mount")
scale.add_holders(cluster, ["holder"])
cluster.publish_path("blocked@v1", mount_point, "holder")
cluster.run_command("seal", "blocked@v1")
cluster.publish_parts("healthy@v1", data, [("holder", 0, len(data))])
cluster.kill_server("holder")
run_shell(f"chown -R {USER_ID} {cluster.directory}/holder")
cluster.commands["holder"][:0] = USER_PREFIX
cluster.start_server("holder")
time.sleep(25)  # The idle threads of its start end after 10 s.
if not IS_CONTROL:
    run_shell(f"prlimit --pid {cluster.processes['holder'].pid} --nproc=1", USER_PREFIX)
run_shell(f"dd if={next(cluster.directory.glob('*.part'))} iflag=nocache count=0 status=none")
flag_path.write_text("read")
cluster.start_get("blocked@v1", "blocked", b"")
time.sleep(5)
run = cluster.start_get("healthy@v1", "healthy", data)
wait_for_runs([run], 100)
flag_path.unlink()
wait_for_runs([run], 60)
print(describe_run(run, run.started_at))
is_complete = run.verify_output()
run_shell(f"umount --lazy {mount_point}")
is_timely = run.get_duration() <= 30 or any(report["seen_at"] <= run.started_at + 30 for report in run.list_reports())
sys.exit(int(not is_complete or ("CHECKS_DEADLINE" in os.environ and not is_timely)))
