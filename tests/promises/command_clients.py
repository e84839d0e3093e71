"""Reads with `cep get`: downloads and mirrors that are interrupted and run again, and streams."""

import dataclasses
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import IO

from records import Outcome, Range, Read
from session import ReadError, Session, consume_blocks

from content import hash_bytes, hash_tree

COUNTERS = ["requested_bytes", "received_bytes", "resumed_bytes", "durable_bytes", "agent_bytes"]


def record_events(read: Read, lines: Iterable[bytes]) -> None:
    for event in (
        json.loads(line) for line in lines if line.startswith(b"{") and line.endswith(b"\n")
    ):
        time_s = time.monotonic()
        arrived_bytes = read.counters.get("received_bytes", 0) + read.counters.get(
            "resumed_bytes", 0
        )
        read.counters = {
            name: max(event.get(name, 0), read.counters.get(name, 0)) for name in COUNTERS
        }
        is_progress = (
            read.counters["received_bytes"] + read.counters["resumed_bytes"] > arrived_bytes
        )
        if event.get("event") == "acknowledged":
            read.request_id, read.acknowledged_s = event["request_id"], time_s
        if event.get("event") == "unavailable" or event.get("unavailable"):
            ranges = [
                Range(x["file"], x["offset"], x["offset"] + x["length"])
                for x in event["unavailable"]
            ]
            read.reports.append((time_s, event["confirmed"], ranges))
        is_reported = bool(read.reports and read.reports[-1][2])
        if is_progress or is_reported or event.get("event") == "stalled":
            read.activity_times_s.append(round(time_s, 2))
        read.resolved_version = event.get("version") or read.resolved_version
        read.error = event.get("error") or read.error


def build_command(session: Session, read: Read, *options: str) -> list[str]:
    command = [os.environ["CEP_BINARY"], "get", read.version, "--json", *options]
    command += [read.ranges[0].file] if read.ranges else []
    command += [f"--range={start}:{end - start}" for _, start, end in read.ranges]
    # A limit keeps the request running for seconds, so that faults find it.
    byte_count = sum(end - start for _, start, end in read.ranges) or 4_000_000
    duration_s = session.rng.choice([0, 0, 2, 5, 10, 40])
    if duration_s:
        command.append(f"--download-limit={max(50_000, byte_count // duration_s)}")
    return command


def raise_for_status(read: Read, status: int, was_signaled: bool = False) -> None:
    outcomes: dict[int, Outcome] = {3: "unavailable", 4: "retry"}
    if status == 2 and "removed" in read.error:
        outcomes[2] = "removed"
    elif status == 2 and any(
        x in read.error for x in ("not sealed", "not exist", "no file", "unknown")
    ):
        outcomes[2] = "absent"
    if was_signaled and (status < 0 or status == 4):
        outcomes[status] = "killed"
    if status:
        raise ReadError(outcomes.get(status, "error"), f"status {status}: {read.error}")


def run_attempt(session: Session, read: Read, output: Path, *options: str) -> None:
    """Runs `cep get` once, perhaps interrupts it, and records the output that then exists."""
    command = build_command(session, read, f"--output={output}", *options)
    with session.record_read(read), subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        signal_number = session.rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM])
        was_signaled = threading.Event()

        def interrupt_process() -> None:
            was_signaled.set()
            process.send_signal(signal_number)

        timer = threading.Timer(10 ** session.rng.uniform(-2, 1), interrupt_process)
        if session.rng.random() < 0.4:
            timer.start()
        record_events(read, process.stdout)
        status = process.wait()
        timer.cancel()
        if output.is_dir():
            read.sha256 = hash_tree(output)
        elif output.exists():
            read.sha256, read.byte_count = hash_bytes(output.read_bytes()), output.stat().st_size
        raise_for_status(read, status, was_signaled.is_set())


def run_request(session: Session, request: Read, output: Path, *options: str) -> None:
    """Repeats the same command after each interruption, and after a few failures."""
    request.first_start_s = time.monotonic()
    while True:
        read = dataclasses.replace(request, activity_times_s=[], reports=[])
        run_attempt(session, read, output, *options)
        # The next update of a mirror would resume this request in any case.
        may_rerun = "--update" in options or session.rng.random() < 0.7
        has_failed = read.outcome in ("unavailable", "retry")
        if read.outcome != "killed" and not (has_failed and may_rerun):
            return


def run_download(session: Session) -> None:
    if session.rng.random() < 0.25:
        request = session.choose_whole_version("get", "tree", allows_latest=True)
    else:
        request = session.choose_bytes("get", 30_000_000, allows_latest=True)
    directory = session.directory / str(time.monotonic_ns())
    directory.mkdir()
    request.output = str(directory / "output")
    run_request(session, request, Path(request.output))
    shutil.rmtree(directory)


def run_update(session: Session) -> None:
    dataset = session.rng.choice(["chain", "model"])
    request = Read(session.host_directory.name, "get --update", f"{dataset}@latest", "tree")
    request.output = str(session.directory / dataset)
    run_request(session, request, Path(request.output), "--update")
    time.sleep(1)


def iterate_blocks(stream: IO[bytes]) -> Iterator[bytes]:
    return iter(lambda: stream.read(1 << 18), b"")


def run_stream(session: Session) -> None:
    read = session.choose_bytes("get --output -", 30_000_000, allows_latest=True)
    window = session.rng.choice(["256KiB", "4MiB", "64MiB"])
    command = build_command(session, read, "--output=-", f"--window={window}")
    pipe = subprocess.PIPE
    with session.record_read(read), subprocess.Popen(command, stdout=pipe, stderr=pipe) as process:
        assert process.stdout
        thread = threading.Thread(target=record_events, args=(read, process.stderr))
        thread.start()
        consume_blocks(read, iterate_blocks(process.stdout))
        thread.join()
        raise_for_status(read, process.wait())


GROUPS: dict[str, list[Callable[[Session], None]]] = {
    "command": [run_download, run_download, run_download, run_stream, run_stream, run_update]
}
