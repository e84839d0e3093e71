"""Cuts the power of all disks as soon as an operation is confirmed, and checks its result.

With `SWEEP=1`, each operation also runs twice for each of its syncs and renames, and the process that makes that call is killed.
In one run it restarts at once, so it may take unsynced bytes in the page cache for durable ones. In the other, all disks lose
power first. `OPERATIONS` selects operations by a regular expression, and `OMITTED_SYNC` the paths whose syncs do nothing.
"""

import itertools
import os
import re
import tempfile
import time
from pathlib import Path

from harness.durable_operations import NODES, OPERATIONS, ViolationError, require
from harness.power import PowerCluster
from harness.recorder import BINARY, enter_namespaces, wait_until
from harness.script import get_parameter, run_reproduction
from harness.sync_faults import CrashCounter

MAX_ATTEMPT_COUNT = 4
TIMEOUT_S = 150
# For how long after a confirmation the servers' further syncs can still be the crash point.
CRASH_WINDOW_S = get_parameter("CRASH_WINDOW_S", 0.3)

enter_namespaces()
counter = CrashCounter(tempfile.mkdtemp())
cluster = PowerCluster(get_parameter("SCHEDULER_COUNT", 1), filesystem=get_parameter("FILESYSTEM", "btrfs"))
cluster.add_nodes(*NODES)
cluster.add_disk("worker")
cache_options = ["--cache-memory=32MiB", "--cache-size=64MiB", f"--cache-directory={cluster.directory}/worker/cache"]
cluster.commands["worker"] = [BINARY, "agent", "--config", cluster.config, *cache_options]
cluster.start_server("worker")
os.environ["CEP_AGENT"] = "off"
dataset_indexes = itertools.count()


def restart_servers():
    """Start the servers that do not run, and wait until all of them serve."""
    for name, process in cluster.processes.items():
        if process.poll() is not None:
            cluster.start_server(name)
    deadline = time.monotonic() + TIMEOUT_S
    while not (cluster.are_nodes_alive(NODES) and "@cep-agent" in Path("/proc/net/unix").read_text()):
        for name, process in cluster.processes.items():
            require(process.poll() is None, f"{name} does not start: {(cluster.directory / f'{name}.log').read_text()[-400:]}")
        assert time.monotonic() < deadline, "the servers are not ready"
        time.sleep(0.02)


def cut_power(command=None):
    cluster.cut_power(list(cluster.processes), lambda: command and (command.kill(), command.wait()), 0)
    restart_servers()


def run_operation(operation, crash_index, cuts_power_at_crash):
    """Repeat `operation` until it is confirmed. Return whether a process has reached the call `crash_index`."""
    counter.schedule_crash(crash_index)
    deadline, attempt_count, command, confirmed_at = time.monotonic() + TIMEOUT_S, 0, None, None
    is_crash_expected = crash_index > 0
    while not confirmed_at or (is_crash_expected and time.monotonic() < confirmed_at + CRASH_WINDOW_S):
        require(time.monotonic() < deadline, f"the operation is not confirmed within {TIMEOUT_S} s")
        if is_crash_expected and not counter.is_crash_pending():
            is_crash_expected = False
            wait_until(lambda c=command: any(x and x.poll() == -9 for x in (c, *cluster.processes.values())), "crash")
            if cuts_power_at_crash:
                cut_power(command)
                operation.check_interrupted()
            else:
                restart_servers()
        elif command is None or command.poll():
            error = command and command.communicate()[1][-400:]
            require(attempt_count <= (MAX_ATTEMPT_COUNT if crash_index else 0), f"the command fails: {error}")
            if not (command and is_crash_expected and not counter.is_crash_pending()):
                command, attempt_count = cluster.start_command(*operation.build_command()), attempt_count + 1
        elif not confirmed_at and command.returncode == 0 and operation.is_confirmed():
            confirmed_at = time.monotonic()
        else:
            time.sleep(0.002)
    counter.schedule_crash(0)
    return crash_index > 0 and not is_crash_expected


def check_case(operation_type, crash_index, cuts_power_at_crash):
    """Return whether a process has crashed, and the violation, if any."""
    operation = operation_type(cluster, next(dataset_indexes))
    try:
        has_crashed = run_operation(operation, crash_index, cuts_power_at_crash)
        cut_power()
        operation.check_confirmed()
        return has_crashed, None
    except ViolationError as error:
        return True, f"{operation_type.__name__}, {crash_index=}, {cuts_power_at_crash=}: {error}"
    finally:
        counter.schedule_crash(0)
        if all(process.poll() is None for process in cluster.processes.values()):
            operation.remove_dataset()


def find_violations():
    for operation_type in OPERATIONS:
        if not re.search(get_parameter("OPERATIONS", ""), operation_type.__name__):
            continue
        started_at, results = time.monotonic(), [check_case(operation_type, 0, False)]
        for crash_index in itertools.count(1) if get_parameter("SWEEP", 0) else ():
            results += [check_case(operation_type, crash_index, cuts_power) for cuts_power in (False, True)]
            if not any(has_crashed for has_crashed, _ in results[-2:]) or sum(bool(x) for _, x in results) > 5:
                break
        violations = [violation for _, violation in results if violation]
        print(f"{operation_type.__name__}: {len(results)} cases in {time.monotonic() - started_at:.0f} s", *violations, sep="\n  ")
        yield from violations
        if any(process.poll() is not None for process in cluster.processes.values()):
            break
    yield from (f"{x.name} has a panic" for x in cluster.directory.glob("*.log") if b"panicked" in x.read_bytes())


run_reproduction(find_violations)
