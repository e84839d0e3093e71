"""Checks programs that read a mount while a holder or the scheduler is down."""

import contextlib
import itertools
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from harness.file_tree import start_server, write_files
from harness.local_cluster import Cluster, start_cluster
from harness.script import IS_CONTROL

VERSION = "ocean@v1"
REACHABLE_SHARE = 0.6
OUTAGE_S = 50
REPORT_LIMIT_S = 30
# Hides all readers from the mount. `unshare` ignores SIGTERM, and waits for its child.
PID_NAMESPACE_PREFIX = ["unshare", "--pid", "--fork", "--kill-child=TERM"]
UNTRACING_PREFIX = ["setpriv", "--bounding-set=-sys_ptrace", "--inh-caps=-sys_ptrace"]

Process = subprocess.CompletedProcess[str]


@dataclass
class Outage:
    start_s: float = field(default_factory=time.monotonic)
    end_s: float = 0


@dataclass
class ObservedMount:
    path: Path
    process: subprocess.Popen[str]
    # The lines of its stderr, with the times of their arrival.
    lines: list[tuple[float, str]]

    def list_report_times(self, *texts: str) -> list[float]:
        """Returns the times of the reports of waiting processes that have all `texts`."""
        return [time_s for time_s, line in self.lines if all(text in line for text in ("has waited", *texts))]

    def find_silences(self, outage: Outage, *texts: str) -> Iterator[str]:
        """Yields a violation unless a report has had all `texts` every 30 s of `outage`."""
        for start_s, end_s in itertools.pairwise([outage.start_s, *self.list_report_times(*texts), outage.end_s]):
            if end_s - start_s > REPORT_LIMIT_S:
                yield f"the mount has not reported {texts} for {end_s - start_s:.0f} s"


@contextlib.contextmanager
def start_observed_mount(cluster: Cluster, *options: object, prefix: Sequence[object] = ()) -> Iterator[ObservedMount]:
    mountpoint, lines = cluster.create_directory(), []
    read_end, write_end = os.pipe()

    def collect_lines() -> None:
        with open(read_end) as log:
            for line in log:
                lines.append((time.monotonic(), line))
                print(line, end="", file=sys.stderr)

    threading.Thread(target=collect_lines, daemon=True).start()
    with (
        open(write_end, "w") as log,
        start_server(cluster.config, "mount", mountpoint, *options, prefix=prefix, log=log) as server,
    ):
        yield ObservedMount(mountpoint, server.process, lines)


@contextlib.contextmanager
def stop_server(cluster: Cluster, name: str) -> Iterator[Outage]:
    """Kills the server `name` unless this is the control, and restarts it after `OUTAGE_S`."""
    outage, restart = Outage(), threading.Timer(OUTAGE_S, cluster.start_processes)
    if not IS_CONTROL:
        cluster.send_signal(name, signal.SIGKILL)
    restart.start()
    try:
        yield outage
    finally:
        outage.end_s = min(time.monotonic(), outage.start_s + OUTAGE_S)
        restart.cancel()
        restart.join()


def publish_with_lost_tail(cluster: Cluster, source_directory: Path, name: str) -> None:
    """Seals the files of `source_directory` on node 0, except for the tail of the file `name`, which is on node 1."""
    content = (source_directory / name).read_bytes()
    boundary = int(len(content) * REACHABLE_SHARE)
    other_files = {path.name: path.read_bytes() for path in source_directory.iterdir() if path.name != name}
    for node_index, (start, end) in enumerate([(0, boundary), (boundary, len(content))]):
        path = write_files(cluster, {name: content[start:end]}) / name
        cluster.publish_path(VERSION, path, node_index, "--offset", start, "--file-size", len(content))
    if other_files:
        cluster.publish_path(VERSION, write_files(cluster, other_files), 0)
    cluster.run_command("seal", VERSION)


def find_wrong_result(
    cluster: Cluster, source_directory: Path, name: str, run_program: Callable[[Path], tuple[Process, object]]
) -> Iterator[str]:
    """`run_program(path)` returns its process and result. It must wait for the tail of `name`, and the mount report that."""
    process, expected = run_program(source_directory / name)
    assert process.returncode == 0, process.stderr
    publish_with_lost_tail(cluster, source_directory, name)
    program = Path(process.args[0]).name
    with start_observed_mount(cluster) as mount:
        with stop_server(cluster, "node-1") as outage:
            process, actual = run_program(mount.path / VERSION / name)
        if (process.returncode, actual) != (0, expected):
            yield f"{program} exited with {process.returncode}, and gave {actual} in place of {expected}: {process.stderr[-200:]!r}"
        yield from mount.find_silences(outage, program, name, "bytes [", "node-1")


def find_exposed_links(prefix: Sequence[object]) -> Iterator[str]:
    """Runs commands that follow no link on uncached files, while the scheduler is down for 8 s. `prefix` starts the mount."""
    expected_outputs = {
        "readlink a": "",
        "stat --cached=always -c '%F %s' b": "regular file 4\n",
        "dd if=c iflag=nofollow status=none": "data",
    }
    with start_cluster() as cluster, start_observed_mount(cluster, prefix=prefix) as mount:
        directory = mount.path / cluster.create_version(write_files(cluster, dict.fromkeys("abc", b"data")))
        directory.stat()
        if not IS_CONTROL:
            cluster.send_signal("scheduler-0", signal.SIGKILL)
        processes = [
            subprocess.Popen(command, shell=True, cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            for command in expected_outputs
        ]
        time.sleep(8)
        cluster.start_processes()
        for process, (command, expected) in zip(processes, expected_outputs.items(), strict=True):
            if (output := process.communicate(timeout=60)[0]) != expected:
                yield f"{command}: {output!r}"


def run_process(*arguments: object) -> Process:
    return subprocess.run([str(argument) for argument in arguments], capture_output=True, text=True, timeout=120)
