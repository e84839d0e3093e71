"""Responses fill the queue of the holders' shared uplink, and delay transfers and the removal of a version.

Trigger: 96 workers read overlapping ranges from 6 holders behind one link of 12 kB/s, whose queue drops no packet.
The version is removed after the last request. QUEUE_BYTES selects a shorter queue, and CONTROL=1 a link of 12 MB/s.
Expected: every download completes, some worker receives a byte every 120 s, and the caches are empty within 35 s.
These are the limits of the simulator's scenario `holder-link`. Until the last download ends, the requested bytes that
workers get from the holders' own files must be at least half of the link's capacity. The script also prints the delay of the queue.
"""

import itertools
import json
import random
import signal
import sys
import threading
import time

from harness.recorder import MIB, Cluster, Host, check_runs, enter_namespaces, generate_bytes, run_shell, wait_for_runs
from harness.script import IS_CONTROL, get_parameter

HOLDER_COUNT, WORKER_COUNT, WORKER_HOST_COUNT = 6, get_parameter("WORKER_COUNT", 96), 12
CACHED_BYTES, PART_BYTES = 16 * MIB, get_parameter("PART_BYTES", 100_000)
LINK_BYTES_PER_S = 12_000_000 if IS_CONTROL else get_parameter("LINK_BYTES_PER_S", 12_000)
QUEUE_BYTES = get_parameter("QUEUE_BYTES", 64 * MIB)
STALL_LIMIT_S, REMOVAL_LIMIT_S = 120, 35
MIN_PAYLOAD_SHARE = 0 if IS_CONTROL else get_parameter("MIN_PAYLOAD_SHARE", 0.5)


def count_cached_bytes():
    command = f"find {cluster.directory}/holder-*/cache -ignore_readdir_race -type f -printf '%s\\n' 2>/dev/null || true"
    return sum(map(int, run_shell(command).split()))


def record_queue_delays():
    while True:
        queue_delays_s.append(json.loads(run_shell("tc -s -j qdisc show dev rack1"))[0]["backlog"] / LINK_BYTES_PER_S)
        time.sleep(0.5)


def iter_progress_times(run):
    byte_count = 0
    for event in run.events:
        if event.get("received_bytes", 0) > byte_count:
            byte_count = event["received_bytes"]
            yield event["seen_at"]


enter_namespaces()
cluster, data = Cluster(), generate_bytes(CACHED_BYTES + HOLDER_COUNT * PART_BYTES)
# With ARP, the second bridge would answer for the schedulers, whose packets would then bypass the link.
run_shell(
    "ip link add name br1 type bridge; ip link set br1 arp off up; ip link add name rack0 type veth peer name rack1;"
    "ip link set rack0 master br0 up; ip link set rack1 master br1 up"
)
parts = [("holder-0", 0, CACHED_BYTES)]
for index in range(HOLDER_COUNT):
    host, start = Host(), CACHED_BYTES + index * PART_BYTES
    run_shell(f"ip link set {host.device} master br1")
    cluster.add_holder(f"holder-{index}", "--upload-limit=10MB", prefix=host.prefix)
    parts.append((f"holder-{index}", start, start + PART_BYTES))
cluster.publish_parts("data@1", data, parts)
for index in itertools.takewhile(lambda _: count_cached_bytes() == 0, range(8)):
    cluster.run_command("get", "data@1", f"--range=0:{CACHED_BYTES}", "-o", cluster.directory / f"cached-{index}")
    time.sleep(2.5)
assert count_cached_bytes() > 0, "no cache has stored the version"

worker_hosts, queue_delays_s = [Host() for _ in range(WORKER_HOST_COUNT)], []
run_shell(f"tc qdisc replace dev rack1 root tbf rate {LINK_BYTES_PER_S * 8}bit burst 4k limit {QUEUE_BYTES}")
threading.Thread(target=record_queue_delays, daemon=True).start()
generator, started_at = random.Random(get_parameter("SEED", 0)), time.monotonic()
for index in range(WORKER_COUNT):
    start, end = sorted(generator.sample(range(CACHED_BYTES, len(data)), 2)) if index % 2 else (CACHED_BYTES, len(data))
    prefix = worker_hosts[index % WORKER_HOST_COUNT].prefix
    cluster.start_get("data@1", f"output-{index}", data[start:end], f"--range={start}:{end - start}", prefix=prefix)
if leader_kill_s := get_parameter("LEADER_KILL_S", 0):
    time.sleep(leader_kill_s)
    cluster.kill_server(cluster.get_leader())
if pause_s := get_parameter("SCHEDULER_PAUSE_S", 0):
    for delay_s, signal_number in ((15, signal.SIGSTOP), (pause_s, signal.SIGCONT)):
        time.sleep(delay_s)
        for name in cluster.schedulers:
            cluster.processes[name].send_signal(signal_number)
wait_for_runs(cluster.runs, get_parameter("TIMEOUT_S", 420))
times = sorted([started_at, time.monotonic(), *(x for run in cluster.runs for x in iter_progress_times(run))])
stall_s = max(later - earlier for earlier, later in itertools.pairwise(times))
payload_bytes = sum(run.get_maximum("received_bytes") - run.get_maximum("relayed_bytes") for run in cluster.runs)
payload_share = payload_bytes / LINK_BYTES_PER_S / (times[-1] - started_at)
violations = check_runs("slow link", cluster, cluster.runs)

cluster.run_command("rm", "data@1")
removed_at = time.monotonic()
while count_cached_bytes() > 0 and time.monotonic() < removed_at + 3 * REMOVAL_LIMIT_S:
    time.sleep(0.2)
removal_s, delays_s = time.monotonic() - removed_at, sorted(queue_delays_s)
print(
    f"payload: {payload_share:.0%} of the link;"
    f" queue delay: median {delays_s[len(delays_s) // 2]:.1f} s, maximum {delays_s[-1]:.1f} s;"
    f" {stall_s:.1f} s without progress; {count_cached_bytes()} cached bytes {removal_s:.1f} s after the removal"
)
is_late = stall_s > STALL_LIMIT_S or removal_s > REMOVAL_LIMIT_S
sys.exit(int(bool(violations["incomplete"] or violations["integrity"]) or is_late or payload_share < MIN_PAYLOAD_SHARE))
