"""Samples of a machine's processors and network devices, and of its service's threads."""

from __future__ import annotations

import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

SAMPLE_INTERVAL_S = 1.0
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "kernel", "disk", "stolen", "idle")


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


def read_cpu_ticks() -> list[int]:
    """Return the machine's cumulative ticks in each of CPU_STATES."""
    fields = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, fields)
    return [user + nice, system + irq + softirq, iowait, steal, idle]


def read_busy_s() -> float:
    return sum(read_cpu_ticks()[:2]) / TICKS_PER_S


def read_link_bytes() -> list[int]:
    """Return the cumulative received and sent bytes of the busiest device other than loopback."""
    lines = Path("/proc/net/dev").read_text().splitlines()[2:]
    rows = [line.replace(":", " ").split() for line in lines]
    return max(([int(r[1]), int(r[9])] for r in rows if r[0] != "lo"), key=sum, default=[0, 0])


def read_thread_ticks(process_id_path: Path) -> dict[str, int]:
    ticks = {}
    with suppress(OSError):
        for path in Path(f"/proc/{process_id_path.read_text()}/task").iterdir():
            with suppress(OSError):
                name, _, fields = (path / "stat").read_text().rpartition(")")
                ticks[name] = sum(map(int, fields.split()[11:13]))
    return ticks


class Sampler:
    """Each sample describes the interval that ends at its `time_s`."""

    def __init__(
        self, start_time: float, process_id_path: Path, count_states: Callable[[], list[int]]
    ) -> None:
        self._start_time, self._process_id_path = start_time, process_id_path
        self._count_states = count_states
        self._samples: list[list[Any]] = []
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._record_samples)

    def start(self) -> None:
        self._thread.start()

    def stop(self) -> dict[str, Any]:
        self._is_stopped.set()
        self._thread.join()
        return {"samples": self._samples}

    def _record_samples(self) -> None:
        """A sample: time_s, CPU ticks, link MB, task states, service ticks, its top thread's."""
        ticks, link_bytes = read_cpu_ticks(), read_link_bytes()
        threads = read_thread_ticks(self._process_id_path)
        while not self._is_stopped.wait(SAMPLE_INTERVAL_S):
            old_ticks, ticks = ticks, read_cpu_ticks()
            old_bytes, link_bytes = link_bytes, read_link_bytes()
            old_threads, threads = threads, read_thread_ticks(self._process_id_path)
            thread_ticks = [value - old_threads.get(name, 0) for name, value in threads.items()]
            self._samples.append(
                [
                    round(time.time() - self._start_time, 2),
                    [new - old for new, old in zip(ticks, old_ticks, strict=True)],
                    [round((a - b) / 1e6) for a, b in zip(link_bytes, old_bytes, strict=True)],
                    self._count_states(),
                    sum(thread_ticks),
                    max(thread_ticks, default=0),
                ]
            )
