"""The rates, the finish time and the reasons in `cep status --json` match what the workers record.

VARIANT selects the trigger; the default omits `slow`, `uneven` and `pause`, which other scripts run.
`shared`: 24 requests share a node that sends 2 MB/s. `short`: each of them
takes it 1 s. `relay`: 12 requests relay the same bytes of a slow node.
`slow`: one of 9 requests that share a node has a slow link. `uneven`: 8 requests each need two nodes, of which one is slower.
`link`: the kernel limits the node, and the leader is killed. `kill`, `pause`: the holder of a slow request fails.
Expected: the total is within 10% of the bytes that arrive, and the finish time within 25%. A stalled request has no rate and
no finish time, and does not blame its worker.
"""

import itertools
import signal
import time

from harness.recorder import Host, enter_namespaces, generate_bytes, run_shell, use_memory_filesystem, wait_for_runs, wait_until
from harness.script import exit_with_verdict, get_parameter
from harness.storage import StorageCluster

MB = 1_000_000


def start_requests(name, sizes, *node_options, prefix=()):
    cluster.add_holder(name, "--cache-size", 0, *node_options, prefix=prefix)
    cluster.publish_file(f"{name}@v1", generate_bytes(sum(sizes)), name)
    ranges = [f"{sum(sizes[:index])}:{size}" for index, size in enumerate(sizes)]
    return [cluster.start_get(f"{name}@v1", f"{name}-{index}", None, "a", "--range", text) for index, text in enumerate(ranges)]


def count_received_bytes(run, at):
    """Return the bytes that `run` had received at the time `at`, by interpolation between its JSON lines."""
    samples = [(event["seen_at"], event["received_bytes"]) for event in run.events if "received_bytes" in event]
    for (start, first), (end, last) in itertools.pairwise([(run.started_at, 0), *samples]):
        if start <= at < end:
            return first + (last - first) * (at - start) / (end - start)
    return samples[-1][1] if at >= run.started_at else 0


def measure_rate(runs, at):
    """Return the rate of `runs` in the 5 s that a status at the time `at` covers."""
    return sum(count_received_bytes(run, at - 1.25) - count_received_bytes(run, at - 6.25) for run in runs) / 5


def check_shared_source(name, runs, kills_leader=False, is_steady=True):
    """Without `is_steady`, the rate drops severalfold at once, and the workers' records are too coarse to check it."""
    samples = []
    time.sleep(8)
    while any(run.process.poll() is None for run in runs):
        if kills_leader and len(samples) == 10:
            leader = cluster.get_leader()
            cluster.kill_server(leader)
            wait_until(cluster.get_leader, "new leader")
            cluster.start_server(leader)
            time.sleep(2)
        status = cluster.get_status()
        samples.append((time.monotonic(), status))
        time.sleep(0.5)
    wait_for_runs(runs, 10)
    assert all(run.process.returncode == 0 for run in runs), "a download has failed"
    ended_at = max(run.get_summary()["seen_at"] for run in runs)
    rate_ratios, time_ratios = [], []
    for sampled_at, status in samples:
        if ended_at - sampled_at > 6:
            total = status["total_progress"]
            rate_ratios.append(total["download_bytes_per_s"] / measure_rate(runs, sampled_at))
            time_ratios.append((total["remaining_s"] or 0) / (ended_at - sampled_at))
            reasons = {request["bottleneck"] for request in status["oldest_requests"]}
            problems.update(f"{name}: {reason}" for reason in reasons if "the worker's disk" in reason and name != "slow")
    true_rates = [measure_rate(runs, at) / MB for at, _ in samples if ended_at - at > 6]
    print(f"case {name}: {min(true_rates):.2f} to {max(true_rates):.2f} MB/s have arrived")
    for label, ratios, tolerance in (("rate", rate_ratios, 0.1), ("finish time", time_ratios, 0.25)):
        print(text := f"case {name}: the {label} is {min(ratios):.2f} to {max(ratios):.2f} times the true one")
        if max(abs(ratio - 1) for ratio in ratios) > tolerance and (is_steady or label != "rate"):
            problems.add(text)


def check_failed_holder(name, signal_number):
    [run] = start_requests(name, [20 * MB], "--upload-limit", "60kB")
    for delay_s, expected_rate in ((15, 60_000), (8, 0)):
        time.sleep(delay_s)
        status = cluster.get_status()
        total, [request] = status["total_progress"], status["oldest_requests"]
        node_rate = (cluster.list_nodes(name)[0]["load"] or {}).get("upload_bytes_per_s", 0)
        rates = [total["download_bytes_per_s"], request["bytes_per_second"], node_rate]
        print(text := f"case {name}: rates {rates} for {expected_rate}, {total['remaining_s']} s, {request['bottleneck']}")
        has_wrong_reason = ("no live source" if expected_rate == 0 else f'node "{name}"') not in request["bottleneck"]
        has_wrong_rate = any(abs(rate - expected_rate) > expected_rate / 10 for rate in rates)
        if has_wrong_rate or has_wrong_reason or (total["remaining_s"] is None) != (expected_rate == 0):
            problems.add(text)
        cluster.processes[name].send_signal(signal_number)
    cluster.run_command("cancel", request["request_id"])
    wait_for_runs([run], 10)


enter_namespaces()
use_memory_filesystem()
cluster, problems = StorageCluster(), set()
variants = get_parameter("VARIANT", "shared short relay link kill").split()
for variant, sizes in (("shared", [(1 + index % 4) * MB for index in range(24)]), ("short", [2 * MB] * 24)):
    if variant in variants:
        check_shared_source(variant, start_requests(variant, sizes, "--upload-limit", "2MB"))
if "relay" in variants:
    cluster.add_holder("relay", "--upload-limit", "1MB")
    cluster.publish_file("relay@v1", generate_bytes(30 * MB), "relay")
    check_shared_source("relay", [cluster.start_get("relay@v1", f"relay-{index}", None, "a") for index in range(12)])
if "slow" in variants:
    # Packets in a bridge's queue would count as the backlog of the node's own link. Those in a router's do not.
    host, router = Host(), Host()
    run_shell("sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.send_redirects=0", router.prefix)
    run_shell("sysctl -qw net.ipv4.conf.eth0.send_redirects=0", router.prefix)
    run_shell(f"ip route add {host.address} via {router.address}")
    router.limit_upload("800kbit")
    runs = start_requests("slow", [6 * MB] * 8, "--upload-limit", "2MB")
    cluster.publish_file("slow@v2", generate_bytes(4 * MB), "slow")
    runs.append(cluster.start_get("slow@v2", "slow-link", None, "a", prefix=host.prefix))
    check_shared_source("slow", runs, is_steady=False)
if "uneven" in variants:
    for name, limit in (("narrow", "1MB"), ("wide", "3MB")):
        cluster.add_holder(name, "--cache-size", 0, "--upload-limit", limit)
        (path := cluster.directory / f"{name}.bin").write_bytes(generate_bytes(48 * MB))
        cluster.publish_path("uneven@v1", path, name, "--as", name)
    cluster.run_command("seal", "uneven@v1")
    selections = [("narrow", "wide", "--range", f"{6 * index * MB}:{6 * MB}") for index in range(8)]
    runs = [cluster.start_get("uneven@v1", f"uneven-{index}", None, *options) for index, options in enumerate(selections)]
    check_shared_source("uneven", runs, is_steady=False)
if "link" in variants:
    host, sizes = Host(), [4 * MB] * 8
    host.limit_upload("8mbit")
    check_shared_source("link", start_requests("link", sizes, prefix=host.prefix), kills_leader=True)
for variant, signal_number in (("kill", signal.SIGKILL), ("pause", signal.SIGSTOP)):
    if variant in variants:
        check_failed_holder(variant, signal_number)
exit_with_verdict(bool(problems), "; ".join(sorted(problems)))
