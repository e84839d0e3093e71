"""Cuts the power of random schedulers, nodes and workers while they publish, copy and download, for `DURATION_S`.

The syncs of the paths that match the regular expression `OMITTED_SYNC` do nothing.
"""

import collections
import itertools
import json
import os
import random
import shutil
import tempfile
import time

from harness.durable_operations import ViolationError, read_path, require, write_files
from harness.power import PowerCluster
from harness.recorder import MIB, enter_namespaces, generate_bytes, run_shell, wait_until
from harness.script import get_parameter, run_reproduction
from harness.sync_faults import build_library

NODES, WORKERS = [f"node-{index}" for index in range(4)], ["worker-0", "worker-1"]
BASE = generate_bytes(6 * MIB + 13)
OUTPUT_BYTES = 4 * MIB

enter_namespaces()
if "OMITTED_SYNC" in os.environ:
    os.environ["LD_PRELOAD"] = build_library(tempfile.mkdtemp())
generator, counts = random.Random(get_parameter("SEED", 1)), collections.Counter()
cluster = PowerCluster(3, filesystem=get_parameter("FILESYSTEM", "btrfs"))
cluster.add_nodes(*NODES)
for worker in WORKERS:
    cluster.add_disk(worker)
cluster.publish_file("base@v1", BASE, *NODES)


def run_command(*arguments):
    result = cluster.run_command(*arguments, check=False)
    require(not result.returncode, f"cep {arguments[0]} exits with {result.returncode}: {result.stderr[-400:]}")
    return result.stdout


def run_json(*arguments):
    return json.loads(run_command(*arguments, "--json").splitlines()[-1])


def cut_power(names, clients):
    """Cut the power of the disks `names`, kill `clients`, and restart the servers."""
    controls = [cluster.directory / name / "unsynced-control" for name in names]
    for control in controls:
        control.write_bytes(b"unsynced")
    cluster.cut_power(names, lambda: [(client.kill(), client.wait()) for client in clients], 0)
    counts["power losses of a disk"] += len(names)
    for name, control in zip(names, controls, strict=True):
        counts["lost control files"] += read_path(control) != b"unsynced"
        control.unlink(missing_ok=True)
        if name in cluster.processes:
            cluster.start_server(name)


def start_download(worker):
    offset = generator.randrange(MIB)
    arguments = ("base@v1", f"{worker}/output", BASE[offset : offset + OUTPUT_BYTES], "a", f"--range={offset}:{OUTPUT_BYTES}")
    return arguments, cluster.start_get(*arguments, "--download-limit", generator.choice(["1MB", "2MB", "8MB", "100MB"]))


def check_download(arguments, run):
    wait_until(lambda: run.ended_at, "end of the download", 100)
    request_ids = [event["request_id"] for event in run.events if event.get("event") == "acknowledged"]
    listing = run_command("requests", "--json")
    require(all(x in listing for x in request_ids), "an acknowledged request is not listed")
    if run.get_summary().get("state") == "complete" or run.output.exists():
        require(run.verify_output(), "a complete output is missing or wrong")
    rerun = cluster.start_get(*arguments)
    wait_until(lambda: rerun.ended_at, "end of the rerun", 100)
    summary, durable_bytes = rerun.get_summary(), run.get_maximum("durable_bytes")
    require(summary.get("state") == "complete" and rerun.verify_output(), f"the rerun has failed: {summary}")
    require(summary["resumed_bytes"] >= durable_bytes, f"{durable_bytes} bytes were durable: {summary}")
    require(all(x == summary["request_id"] for x in request_ids), "the rerun has another request ID")
    counts["resumed partial downloads"] += 0 < durable_bytes < OUTPUT_BYTES
    # An output that a later power loss brought back would belong to another request.
    run_shell(f"rm -r {run.output} {run.output}.cep; sync --file-system {run.output.parent}")


def run_until_power_loss(steps, downloads):
    """Cut the power during or after one of `steps`, and return the number of confirmed ones."""
    time.sleep(generator.choice([0, 0.1, 1.2, 2.2]))
    step_count = generator.choice([len(steps), len(steps), generator.randint(1, len(steps))])
    for arguments in steps[: step_count - 1]:
        run_command(*arguments)
    command = cluster.start_command(*steps[step_count - 1])
    if generator.random() < 0.35:
        time.sleep(generator.uniform(0, 0.08))
    else:
        require(not command.wait(), f"a command fails without a fault: {command.stderr.read()}")
    all_names = cluster.schedulers + NODES + WORKERS
    names = generator.choice([all_names, all_names, NODES + WORKERS, cluster.schedulers + WORKERS, generator.sample(all_names, 4)])
    cut_power(names, [command, *(downloads[name][1].process for name in WORKERS if name in names)])
    command.communicate()
    wait_until(lambda: cluster.are_nodes_alive(NODES), "attachment of the nodes")
    counts[f"power losses {'during' if command.returncode else 'after'} {steps[step_count - 1][0]}"] += 1
    return step_count - bool(command.returncode)


def run_round(index):
    version, lengths = f"data@v{index}", generator.choices([1, 5000, 300_000, 3 * MIB], k=generator.choice([1, 2, 6]))
    files = {f"f{i}": generate_bytes(length + i, generator.random()) for i, length in enumerate(lengths)}
    sources = [cluster.directory / node / f"source-{index}" for node in generator.sample(NODES, generator.choice([1, 1, 2]))]
    for source in sources:
        write_files(source, files)
    copy_count, drained_nodes = generator.choice([2, 3]), [x.parent.name for x in sources] if generator.random() < 0.4 else []
    steps = [["publish", version, source, "--as=d", "--node", source.parent] for source in sources] + [["seal", version]]
    steps += [["drain", node] for node in drained_nodes] or [["replicate", version, f"--copies={copy_count}"]]
    downloads = {worker: start_download(worker) for worker in WORKERS}

    confirmed_count = run_until_power_loss(steps, downloads)

    for download in downloads.values():
        check_download(*download)
    cluster.runs.clear()
    if confirmed_count > len(sources):
        require({x["name"]: x["state"] for x in run_json("ls")}.get(version) == "sealed", "a confirmed seal is lost")
    if confirmed_count == len(steps) and not drained_nodes:
        require(not run_json(*steps[-1])["copied_bytes"], "confirmed copies are made again")
    for source in sources[confirmed_count:]:
        write_files(source, files)
    for arguments in [*steps[confirmed_count:], ["scrub", version]]:
        run_command(*arguments)
    if drained_nodes or len(sources) < copy_count:
        list(map(shutil.rmtree, sources))
    output = cluster.directory / "check"
    run_command("get", version, "d", "-o", output, "--timeout=60s")
    require(read_path(output) == files, "the version has other bytes")
    run_command("rm", version, "--delete-pinned-copies")
    run_shell(f"rm -rf {output} {output}.cep {' '.join(map(str, sources))}")
    for node in drained_nodes:
        run_command("drain", node, "--cancel")


def find_violations():
    deadline = time.monotonic() + get_parameter("DURATION_S", 120)
    try:
        for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
            counts["rounds"] += 1
            run_round(index)
    except ViolationError as error:
        yield f"round {index}: {error}"
    print(dict(sorted(counts.items())))
    assert counts["lost control files"], "no power loss has dropped an unsynced write"
    yield from (f"{x.name} has a panic" for x in cluster.directory.glob("*.log") if b"panicked" in x.read_bytes())


run_reproduction(find_violations)
