"""Holders must send hot bytes about once, also if the agents' caches are smaller than those bytes.

Trigger: 6 hosts each need the same 192 MiB, as 32 tasks that start in another order on each host. Each agent has 32 MiB.
CONTROL=1 uses the same order on all hosts. Expected: the two throttled holders send at most 1.3 copies.
"""

import random
from pathlib import Path

from harness.fleet import VERSION, count_states
from harness.recorder import (
    BINARY,
    MIB,
    Cluster,
    Host,
    enter_namespaces,
    generate_bytes,
    use_memory_filesystem,
    wait_for_runs,
    wait_until,
)
from harness.script import IS_CONTROL, exit_with_verdict, get_parameter

HOST_COUNT, TASK_COUNT, RANGE_BYTES = 6, 32, 6 * MIB

enter_namespaces()
use_memory_filesystem()
cluster, holder_host, hosts = Cluster(), Host(), [Host() for _ in range(HOST_COUNT)]
data = memoryview(generate_bytes(TASK_COUNT * RANGE_BYTES))
for name in ("a", "b"):
    cluster.add_holder(name, "--cache-size=0", "--upload-limit=4MB", prefix=holder_host.prefix)
cluster.publish_parts(VERSION, data, [("a", 0, len(data) // 2), ("b", len(data) // 2, len(data))])
for host in hosts:
    command = [*host.prefix, BINARY, "agent", "--cache-memory", get_parameter("CACHE", "32MiB"), "--config", cluster.config]
    cluster.commands[host.address] = [str(x) for x in command]
    cluster.start_server(host.address)
    wait_until(lambda host=host: "cep-agent/" in Path(f"/proc/{host.process.pid}/net/unix").read_text(), "agent")
generator, runs = random.Random(get_parameter("SEED", 2)), []
orders = [range(TASK_COUNT) if IS_CONTROL else generator.sample(range(TASK_COUNT), TASK_COUNT) for _ in hosts]
for indexes in zip(*orders, strict=True):
    for host, index in zip(hosts, indexes, strict=True):
        offset = index * RANGE_BYTES
        expected, option = data[offset : offset + RANGE_BYTES], f"--range={offset}:{RANGE_BYTES}"
        runs.append(cluster.start_get(VERSION, f"output-{len(runs)}", expected, "a", option, prefix=host.prefix))
wait_for_runs(runs, 150)

assert all(run.verify_output() for run in runs), count_states(runs)
copy_count, durations = holder_host.read_counters()[1] / len(data), sorted(run.get_duration() for run in runs)
print(f"{copy_count:.2f} copies, median {durations[len(runs) // 2]:.0f} s, maximum {durations[-1]:.0f} s")
exit_with_verdict(copy_count > 1.3, f"the holders have sent {copy_count:.2f} copies")
