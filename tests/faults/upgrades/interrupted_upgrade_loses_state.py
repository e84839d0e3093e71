"""Starts this build on the archived state of each release, and kills every process before its first sync or rename, then its
second, and so on. With or without a power loss there, the next start must find everything.

The downloads of the archive are interrupted in the same way. `RELEASES` selects commits by a regular expression.
A scheduler converts its directory within the default `CALL_COUNT`; a larger one covers the whole start of the nodes.
"""

import json
import os
import re
import signal
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path

from harness.durable_operations import ViolationError, read_path, require
from harness.power import format_disk, remount_disk, shut_down_disk
from harness.recorder import BINARY, enter_namespaces, run_shell
from harness.script import get_parameter, run_reproduction
from harness.sync_faults import build_library

ARCHIVES = sorted(Path(__file__).resolve().parents[3].glob("crates/cep/tests/fixtures/state-*.tar.gz"))
# The index files of the archived nodes have this absolute path.
ROOT = Path("/tmp/cep-state-fixture")
FILESYSTEM = get_parameter("FILESYSTEM", "btrfs")
DATASETS = ["snapshot", "log"]
LISTED_FIELDS = {"ls": ["name", "state", "digest"], "requests": ["request_id", "version", "state", "registered_at"]}

enter_namespaces()
run_shell("mount -t tmpfs tmpfs /tmp")
assert ARCHIVES and ARCHIVES[0].exists() and BINARY.exists(), "the checkout and the executable must be outside /tmp"
LIBRARY = build_library(tempfile.mkdtemp(dir="/tmp"))
os.environ.update(CEP_CONFIG=f"{ROOT}/cluster/cluster.toml", TMPDIR="/tmp")


def start_command(arguments, crash_index=0):
    environment = os.environ | {"LD_PRELOAD": LIBRARY, "CRASH_INDEX": str(crash_index)}
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    return subprocess.Popen([BINARY, *arguments.split()], cwd=ROOT, env=environment, text=True, **pipes)


def run_command(arguments):
    output, error = (process := start_command(arguments)).communicate(timeout=150)
    require(not process.returncode, f"cep {arguments} exits with {process.returncode}: {error[-400:]}")
    return output


def parse_last_line(text):
    return json.loads(text.splitlines()[-1])


def stop_cluster(cuts_power):
    process_ids = [int(text) for path in ROOT.glob("cluster/*/pid") if (text := path.read_text())]
    if cuts_power:
        shut_down_disk(ROOT)
    for process_id in process_ids:
        with suppress(ProcessLookupError):
            os.kill(process_id, signal.SIGKILL)
    if cuts_power:
        remount_disk(ROOT, FILESYSTEM)
    else:
        run_command("cluster down cluster")


def check_listings():
    for command, name in (("ls", "versions.json"), ("requests", "requests.json")):
        listings = [parse_last_line(text) for text in (run_command(f"{command} --json"), (ROOT / name).read_text())]
        actual, expected = (sorted([str(row[x]) for x in LISTED_FIELDS[command]] for row in rows) for rows in listings)
        require(actual == expected, f"cep {command} has {actual} instead of {expected}")


def check_state(crash_index, cuts_power):
    """Return the number of crashes."""
    start_command("cluster up cluster", crash_index).communicate(timeout=150)
    crash_count = sum(path.read_text().count("injected crash") for path in ROOT.glob("cluster/logs/*"))
    stop_cluster(cuts_power)
    run_command("cluster up cluster")
    check_listings()
    require(not list(ROOT.glob("cluster/*/*.corrupt")), "a scheduler has found a damaged file")

    commands = {dataset: f"get {dataset}@sealed --output {dataset}-tree --json" for dataset in DATASETS}
    for command in commands.values():
        crash_count += start_command(command, crash_index).communicate(timeout=150)[1].count("injected crash")
    stop_cluster(cuts_power)
    run_command("cluster up cluster")
    expected = read_path(ROOT / "data")
    for dataset, command in commands.items():
        summary, progress = parse_last_line(run_command(command)), parse_last_line((ROOT / f"{dataset}-tree.jsonl").read_text())
        is_resumed = summary["request_id"] == progress["request_id"] and summary["resumed_bytes"] >= progress["durable_bytes"]
        require(is_resumed and read_path(ROOT / f"{dataset}-tree") == expected, f"{progress} is followed by {summary}")
        run_command(f"seal {dataset}@open")
    for version in (x["name"] for x in parse_last_line(run_command("ls --json"))):
        if version.split("@")[1] in ("open", "sealed", "drained", "replicated"):
            run_command(f"scrub {version}")
            run_command(f"get {version} --output {version}")
            require(read_path(ROOT / version) == expected, f"{version} has other bytes")
    return crash_count


def find_violations():
    for archive in filter(lambda path: re.search(get_parameter("RELEASES", ""), path.name), ARCHIVES):
        for crash_index in range(1, get_parameter("CALL_COUNT", 10) + 1):
            crash_count = 0
            for cuts_power in (False, True):
                format_disk(ROOT, FILESYSTEM)
                run_shell(f"tar -xzf {archive} -C {ROOT}; sync --file-system {ROOT}")
                try:
                    crash_count += check_state(crash_index, cuts_power)
                except ViolationError as error:
                    yield f"{archive.name}, {crash_index=}, {cuts_power=}: {error}"
                stop_cluster(True)
                run_shell(f"umount {ROOT}; rm -r {ROOT} {ROOT}.image")
            print(f"{archive.name}, call {crash_index}: {crash_count} crashes")
            if not crash_count:
                assert crash_index > 1, "no call was intercepted"
                break


run_reproduction(find_violations)
