"""The `cep get` processes of one host, and the times of their phases."""

from __future__ import annotations

import json
import os
import random
import selectors
import subprocess
import threading
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from content import find_output_error
from interface import Output
from workload import Worker, Workload, generate_content

TASK_STATES = ("acknowledgement", "first byte", "more bytes")
"""What a running task waits for."""
PHASES = ("acknowledged", "first byte", "complete")
SMALL_READ_BYTES, SMALL_READ_INTERVAL_S = 64 << 10, 2.0
MAX_ERROR_COUNT = 3


@dataclass
class Task:
    worker: Worker
    process: subprocess.Popen[bytes]
    times_s: dict[str, float] = field(default_factory=dict)
    """When each of PHASES ended. Progress lines, about one per second, show the first byte."""
    unparsed_bytes: bytes = b""
    last_line: dict[str, Any] = field(default_factory=dict)


class TaskSet:
    """Creates the processes in advance, and starts them together by closing their stdin."""

    def __init__(self, directory: Path, start_time: float) -> None:
        self._directory, self._start_time = directory, start_time
        self._tasks: list[Task] = []
        self._events: Counter[str] = Counter()
        self._start_reader, self._start_writer = os.pipe()

    def add_task(self, worker: Worker, command: list[str]) -> None:
        ranges = [f"--range={':'.join(map(str, item))}" for item in worker.selection]
        command = [*command, *ranges, "--json", f"--output={self._directory / worker.id}"]
        delay = f"sleep {worker.start_s}; " if worker.start_s else ""
        process = subprocess.Popen(
            ["sh", "-c", f'read -r _; {delay}exec "$@"', "sh", *command],
            stdin=self._start_reader,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        self._tasks.append(Task(worker, process))

    def count_states(self) -> list[int]:
        """Return how many running tasks are in each of TASK_STATES."""
        running = [task for task in self._tasks if "state" not in task.last_line]
        return [sum(len(task.times_s) == i for task in running) for i in range(len(TASK_STATES))]

    def run_tasks(self, end_time: float) -> None:
        selector = selectors.DefaultSelector()
        for task in self._tasks:
            assert task.process.stdout
            selector.register(task.process.stdout, selectors.EVENT_READ, task)
        os.close(self._start_writer)
        while selector.get_map() and time.time() < end_time:
            for key, _ in selector.select(end_time - time.time()):
                if chunk := os.read(key.fd, 1 << 16):
                    self._parse_lines(key.data, chunk)
                else:
                    selector.unregister(key.fileobj)
        for task in self._tasks:
            task.process.kill()
            task.process.wait()

    def _parse_lines(self, task: Task, chunk: bytes) -> None:
        *lines, task.unparsed_bytes = (task.unparsed_bytes + chunk).split(b"\n")
        for line in map(json.loads, lines):
            task.last_line, event = line, line.get("event")
            phase_count = int(event == "acknowledged")
            phase_count = 2 if line.get("received_bytes") else phase_count
            phase_count = 3 if line.get("state") == "complete" else phase_count
            for phase in PHASES[:phase_count]:
                task.times_s.setdefault(phase, round(time.time() - self._start_time, 2))
            if event == "stalled":
                self._events[f"stalled: {line['reason']}"] += 1
            elif event == "unavailable" and line["unavailable"]:
                self._events["unavailable"] += 1

    def check_outputs(self, seed: int) -> dict[str, Any]:
        errors = []
        for task in self._tasks:
            if "complete" in task.times_s:
                output = Output(self._directory / task.worker.id, "packed")
                error = find_output_error(output, seed, task.worker.selection)
                self._events["incorrect" if error else "correct"] += 1
            else:
                error = task.last_line.get("error")
                self._events[f"exit status {task.process.returncode}"] += 1
            errors += [error[:200]] if error else []
        return {
            "tasks": [[task.times_s.get(phase) for phase in PHASES] for task in self._tasks],
            "events": self._events,
            "errors": errors[:MAX_ERROR_COUNT],
        }


class SmallReader:
    """Reads a random small range at a time, as an interactive user of a busy host would."""

    def __init__(self, command: list[str], workload: Workload) -> None:
        self._command, self._workload = command, workload
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._read_ranges)
        self.durations_s: list[float | None] = []
        """None stands for a read that failed, was wrong, or took over 30 s."""

    def start(self) -> None:
        self._thread.start()

    def stop(self) -> None:
        self._is_stopped.set()
        self._thread.join()

    def _read_ranges(self) -> None:
        while not self._is_stopped.wait(random.uniform(0, 2 * SMALL_READ_INTERVAL_S)):
            offset = random.randrange(self._workload.dataset_bytes - SMALL_READ_BYTES)
            options = [f"--range={offset}:{SMALL_READ_BYTES}", "--output=-", "--timeout=30s"]
            start_time = time.monotonic()
            data = subprocess.run([*self._command, *options], capture_output=True).stdout
            duration_s = round(time.monotonic() - start_time, 3)
            is_correct = data == generate_content(self._workload.seed, offset, SMALL_READ_BYTES)
            self.durations_s.append(duration_s if is_correct else None)
