"""Large requests of a Python process share one executor, so a fault of one may stop the others.

Trigger: a thread downloads 128 MiB, and the writes to its output block. The process then reads 128 MiB into memory: first
while no thread can start, then without that limit, and then in a forked child. It also reads a version of a killed holder.
After the disk has recovered, a thread truncates the payload of another download by path.
Expected: the right bytes in each case, and UnavailableError for the killed holder, each within 60 s.
CONTROL=1 has no fault but the killed holder.
"""

import faulthandler
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from harness.recorder import MIB, Cluster, enter_namespaces, generate_bytes, wait_until
from harness.scale import add_holders, mount_blocking_filesystem
from harness.script import IS_CONTROL, PYTHON

LIBRARY_SOURCE = Path(__file__).parents[3] / "crates/cep/tests/cluster/thread_limit.c"
# The smallest request that runs on the executor.
REQUEST_BYTES = 128 * MIB
TIMEOUT_S = 60
data = generate_bytes(REQUEST_BYTES)


def wait_for_first_block(state_directory):
    journal = state_directory / "journal"
    wait_until(lambda: journal.exists() and journal.stat().st_size > 0, "first block")


def run_client(config, directory, flag_path, marker):
    import cep

    faulthandler.dump_traceback_later(500, exit=True)
    client, slow_client = cep.Client(config), cep.Client(config, download_limit="20MB")
    pool, outcomes = ThreadPoolExecutor(6), {}
    wait([pool.submit(time.sleep, 0.2) for _ in range(6)])

    def record_outcome(name, future):
        wait([future], TIMEOUT_S)
        outcomes[name] = future.done() and future.result()
        print(name, outcomes[name], flush=True)

    def check_read():
        return cep.Client(config).read("data@v1/a") == data

    def check_forked_read():
        if (process_id := os.fork()) == 0:
            os._exit(int(not check_read()))
        return os.waitpid(process_id, 0)[1] == 0

    def check_loss():
        try:
            client.read("lost@v1/a")
        except cep.UnavailableError:
            return True
        return False

    def check_download(output):
        slow_client.download("data@v1/a", output)
        return output.read_bytes() == data

    download = pool.submit(check_download, directory / "disk/output")
    wait_for_first_block(directory / "disk.source/output.cep")
    if not IS_CONTROL:
        marker.touch()
        flag_path.write_text("write")
    time.sleep(1)
    loss = pool.submit(check_loss)
    record_outcome("read at the thread limit", pool.submit(check_read))
    marker.unlink(missing_ok=True)
    record_outcome("read", pool.submit(check_read))
    record_outcome("read in a child", pool.submit(check_forked_read))
    record_outcome("loss", loss)
    flag_path.unlink(missing_ok=True)
    record_outcome("blocked download", download)

    download, payload = pool.submit(check_download, directory / "output"), directory / "output.cep/payload"
    wait_for_first_block(payload.parent)
    if not IS_CONTROL:
        os.truncate(payload, 0)
        os.truncate(payload, REQUEST_BYTES)
    record_outcome("truncated download", download)
    os._exit(0 if all(outcomes.values()) else 10)


if len(sys.argv) > 1:
    run_client(*map(Path, sys.argv[1:]))
enter_namespaces()
cluster = Cluster(1)
library, marker = cluster.directory / "limit.so", cluster.directory / "marker"
subprocess.run(["cc", "-shared", "-fPIC", "-o", library, LIBRARY_SOURCE, "-ldl"], check=True)
add_holders(cluster, ["healthy", "lost"])
cluster.publish_parts("data@v1", data, [("healthy", 0, len(data))])
cluster.publish_parts("lost@v1", data, [("lost", 0, len(data))])
cluster.kill_server("lost")
flag_path = mount_blocking_filesystem(cluster, "disk")
command = [PYTHON, __file__, cluster.config, cluster.directory, flag_path, marker]
variables = {"LD_PRELOAD": str(library), "THREAD_LIMIT_MARKER": str(marker)}
sys.exit({0: 0, 10: 1}.get(subprocess.run(command, env=os.environ | variables).returncode, 2))
