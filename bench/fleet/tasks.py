"""The `cep get` processes of one host, and the times of their phases."""

from __future__ import annotations

import json
import os
import selectors
import subprocess
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np

from content import find_output_error
from interface import Output
from workload import Ranges, Worker, count_bytes, expand_selection, merge_ranges, subtract_ranges

TASK_STATES = ("acknowledgement", "first byte", "more bytes")
"""What a running task waits for."""
PHASES = ("acknowledged", "first byte", "ended")
MAX_SILENCE_S = 30
MAX_ERROR_COUNT = 3


@dataclass
class Task:
    worker: Worker
    process: subprocess.Popen[bytes]
    times_s: dict[str, float] = field(default_factory=dict)
    """When each of PHASES ended. Progress lines, about one per second, show the first byte."""
    unparsed_bytes: bytes = b""
    last_line: dict[str, Any] = field(default_factory=dict)
    received_bytes: int = 0
    activity_s: float = 0
    """When the task last printed an event or more received bytes."""
    longest_silence_s: float = 0
    report_s: float | None = None
    """When the task first reported unavailable bytes."""


class TaskSet:
    """Creates the processes in advance, and starts them together by closing their stdin."""

    def __init__(self, directory: Path, lost_ranges: Ranges) -> None:
        self._directory, self._lost_ranges = directory, lost_ranges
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

    def run_tasks(self, start_time: float, end_time: float) -> None:
        selector = selectors.DefaultSelector()
        for task in self._tasks:
            assert task.process.stdout
            selector.register(task.process.stdout, selectors.EVENT_READ, task)
        os.close(self._start_writer)
        os.close(self._start_reader)
        while selector.get_map() and time.time() < end_time:
            for key, _ in selector.select(end_time - time.time()):
                if chunk := os.read(key.fd, 1 << 16):
                    self._parse_lines(key.data, chunk, round(time.time() - start_time, 1))
                else:
                    selector.unregister(key.fileobj)
        for task in self._tasks:
            task.process.kill()
            task.process.wait()

    def _parse_lines(self, task: Task, chunk: bytes, now_s: float) -> None:
        *lines, task.unparsed_bytes = (task.unparsed_bytes + chunk).split(b"\n")
        for line in map(json.loads, lines):
            task.last_line, event = line, line.get("event")
            phase_count = int(event == "acknowledged")
            phase_count = 2 if line.get("received_bytes") else phase_count
            phase_count = 3 if "state" in line else phase_count
            for phase in PHASES[:phase_count]:
                task.times_s.setdefault(phase, now_s)
            if task.report_s is None:
                task.longest_silence_s = max(task.longest_silence_s, now_s - task.activity_s)
            received_bytes = line.get("received_bytes", 0)
            if event != "progress" or received_bytes > task.received_bytes:
                task.activity_s = now_s
            task.received_bytes = max(task.received_bytes, received_bytes)
            if event == "stalled":
                self._events[f"stalled: {line['reason']}"] += 1
            if line.get("unavailable"):
                self._check_report(task, line, now_s)

    def _check_report(self, task: Task, line: dict[str, Any], now_s: float) -> None:
        task.report_s = task.report_s or now_s
        ranges = np.array([[x["offset"], x["offset"] + x["length"]] for x in line["unavailable"]])
        if count_bytes(subtract_ranges(merge_ranges(ranges), self._lost_ranges)):
            kind = "confirmed" if line.get("confirmed") else "unconfirmed"
            self._events[f"{kind} reports of bytes that are not lost"] += 1

    def _needs_lost_bytes(self, task: Task) -> bool:
        ranges = expand_selection(task.worker.selection)
        return count_bytes(subtract_ranges(ranges, self._lost_ranges)) < count_bytes(ranges)

    def check_outputs(self, seed: int) -> dict[str, Any]:
        errors = []
        for task in self._tasks:
            if task.last_line.get("state") == "complete":
                output = Output(self._directory / task.worker.id, "packed")
                error = find_output_error(output, seed, task.worker.selection)
                self._events["incorrect" if error else "correct"] += 1
            else:
                error = task.last_line.get("error")
                suffix = " with lost bytes" if self._needs_lost_bytes(task) else ""
                self._events[f"{task.last_line.get('state', 'not ended')}{suffix}"] += 1
            if task.longest_silence_s > MAX_SILENCE_S:
                self._events[f"silent for over {MAX_SILENCE_S} s"] += 1
            if task.last_line.get("agent_bytes", 0) < task.last_line.get("received_bytes", 0):
                self._events["pulled without the agent"] += 1
            errors += [error[:200]] if error else []
        return {
            "tasks": [[task.times_s.get(phase) for phase in PHASES] for task in self._tasks],
            "reports_s": [task.report_s for task in self._tasks if task.report_s],
            "events": self._events,
            "errors": errors[:MAX_ERROR_COUNT],
        }
