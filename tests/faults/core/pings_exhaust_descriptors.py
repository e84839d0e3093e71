"""The pings of concurrent Python reads use up a hard limit of 1,024 descriptors.

Trigger: 32 threads read a file whose 30 holders are paused. Each request has its own pings for each holder.
Expected: the program can open its own files meanwhile. CONTROL=1 uses 4 threads.
"""

import resource
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import cep
from core_harness import add_holders, publish_columns
from record_harness import IS_CONTROL
from recorder import Cluster, enter_namespaces, generate_bytes

HOLDER_COUNT, THREAD_COUNT = 30, 4 if IS_CONTROL else 32

enter_namespaces()
cluster, names = Cluster(1), [f"holder-{index}" for index in range(HOLDER_COUNT)]
add_holders(cluster, names)
publish_columns(cluster, "data@v1", generate_bytes(600 * HOLDER_COUNT * 1000), names, 1000)
for name in names:
    cluster.processes[name].send_signal(signal.SIGSTOP)
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
client, errors = cep.Client(cluster.config), set()
with ThreadPoolExecutor(THREAD_COUNT) as pool:
    reads = [pool.submit(client.read, "data@v1/a") for _ in range(THREAD_COUNT)]
    while not all(read.done() for read in reads):
        try:
            (cluster.directory / "result").write_text("running")
        except OSError as error:
            errors.add(error.strerror)
        time.sleep(0.05)
print(f"open: {errors}; reads: { {type(read.exception()).__name__ for read in reads} }")
sys.exit(int(bool(errors)))
