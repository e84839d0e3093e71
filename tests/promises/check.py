"""Records what clients of every interface get while faults are injected, and checks the record.

It needs root. `docs/guarantees.md` describes the clients, the faults and the checks.
Exit status: 0 if every promise held, 1 if one was broken, and 2 if the check itself failed.
"""

import argparse
import json
import os
import random
import shutil
import sys
import tempfile
import time
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "faults"))

from client import EXIT_TIMEOUT_S, GROUP_MODULES
from deployment import CLIENT_HOSTS, NODES, Deployment
from fault_pairs import run_agent_faults, run_fault_pairs
from harness.recorder import enter_namespaces, wait_until
from observers import observe_catalog, observe_stalls, observe_status
from publishers import Publisher
from records import Audit, Fault, Read
from verdict import check_directory

from content import ContentStore, hash_tree

REPAIR_TIMEOUT_S = 60


def run_load(deployment: Deployment, store: ContentStore, seed: int, duration_s: float) -> None:
    def create_publisher(name: str) -> Publisher:
        return Publisher(deployment, store, random.Random(f"{seed} {name}"))

    create_publisher("snapshot").publish_snapshot()
    create_publisher("kept").publish_repaired_dataset()
    with ThreadPoolExecutor(16) as executor:
        try:
            futures = [
                executor.submit(create_publisher("chain").run_chain, is_repaired=seed % 2 == 1),
                executor.submit(create_publisher("model").run_model),
                executor.submit(create_publisher("target").vary_target),
                *(
                    executor.submit(x, deployment)
                    for x in (observe_catalog, observe_status, observe_stalls)
                ),
            ]
            for name in ("chain@latest", "model@latest"):
                wait_until(
                    lambda x=name: (
                        not deployment.cluster.run_command("ls", x, check=False).returncode
                    ),
                    name,
                )
            clients = [
                x
                for host in CLIENT_HOSTS
                for x in deployment.start_clients(host, [*GROUP_MODULES], seed)
            ]
            for function in (run_fault_pairs, run_agent_faults):
                rng = random.Random(f"{seed} {function.__name__}")
                futures.append(executor.submit(function, deployment, rng))
            wait(futures, duration_s, FIRST_EXCEPTION)
        finally:
            deployment.has_ended.set()
        for process in clients:
            process.terminate()
        for future in futures:
            future.result()
    for process in clients:
        assert process.wait(EXIT_TIMEOUT_S + 10) == 0, (
            f"{process.args!r} has exited with {process.returncode}"
        )
    deployment.stop_file_servers()


def audit_cluster(deployment: Deployment, seed: int) -> None:
    """Waits for the repair, and then reads the copies of repair without one node."""
    deadline_s = time.monotonic() + REPAIR_TIMEOUT_S
    while (
        byte_count := deployment.count_bytes_below_target()
    ) != 0 and time.monotonic() < deadline_s:
        time.sleep(0.5)
    assert byte_count is not None, "the leader does not count the copies"
    requests = json.loads(deployment.cluster.run_command("requests", "--json").stdout)
    request_ids = [request["request_id"] for request in requests]
    deployment.records.append_record(Audit(request_ids, byte_count, deployment.list_crashes()))
    fault = Fault(NODES[seed % len(NODES)], "kill", time.monotonic(), 0)
    deployment.inject_fault(fault)
    read, output = (
        Read("operator", "get", "kept@0", "tree", start_s=fault.start_s),
        deployment.directory / "kept",
    )
    result = deployment.cluster.run_command("get", read.version, "--output", output, check=False)
    read.outcome, read.error = "error" if result.returncode else "complete", result.stderr
    read.end_s, read.sha256 = time.monotonic(), None if result.returncode else hash_tree(output)
    deployment.records.append_record(read)
    deployment.undo_fault(fault)


def run_check() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--seed", type=int, default=1, help="seeds the data, the requests and the faults"
    )
    parser.add_argument(
        "--duration", type=float, default=240, help="seconds in which faults are injected"
    )
    parser.add_argument(
        "--recheck", type=Path, metavar="DIRECTORY", help="only check the records of a failed run"
    )
    arguments = parser.parse_args()
    if arguments.recheck:
        return check_directory(arguments.recheck)
    enter_namespaces()
    directory = Path(tempfile.mkdtemp(prefix="cep-promises-"))
    os.environ["STRESS_LOG_DIRECTORY"] = str(directory)
    print(f"seed {arguments.seed}; a failed run keeps its records and logs in {directory}")
    print(f"the wall clock is the records' time plus {time.time() - time.monotonic():.1f} s")
    deployment = Deployment(directory)
    run_load(deployment, ContentStore(directory / "content"), arguments.seed, arguments.duration)
    audit_cluster(deployment, arguments.seed)
    has_passed = check_directory(directory)
    if has_passed:
        del os.environ["STRESS_LOG_DIRECTORY"]
        shutil.rmtree(directory)
    return has_passed


if __name__ == "__main__":
    sys.exit(0 if run_check() else 1)
