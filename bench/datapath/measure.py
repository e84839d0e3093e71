"""Times a command, and summarizes repeated runs."""

from __future__ import annotations

import os
import resource
import statistics
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

Command = Sequence[str | Path]


@dataclass
class Sample:
    """The wall time of one run, and the CPU time of the processes that ended during it."""

    wall_s: float = 0.0
    cpu_s: float = 0.0


@dataclass
class Series:
    """The runs of one program on one case."""

    case: str
    program: str
    byte_count: int
    samples: list[Sample] = field(default_factory=list)

    def format_row(self) -> str:
        wall_ms = sorted(sample.wall_s * 1e3 for sample in self.samples)
        cpu_s = statistics.median(sample.cpu_s for sample in self.samples)
        median_ms = statistics.median(wall_ms)
        cells = [
            self.case,
            self.program,
            f"{median_ms:.1f} ({wall_ms[0]:.1f} to {wall_ms[-1]:.1f})",
            f"{self.byte_count / median_ms / 1e6:.2f}",
            f"{self.byte_count / cpu_s / 1e9:.2f}",
        ]
        return "| " + " | ".join(cells) + " |"


TABLE_HEADER = (
    "| Case | Program | Wall ms: median (range) | GB/s | GB per receiver CPU second |\n"
    "|---|---|---|---|---|"
)


def run_command(command: Command) -> None:
    result = subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr.strip()}")


@contextmanager
def measure_time() -> Iterator[Sample]:
    """Yield a sample that is filled in when the block ends."""
    sample, start_cpu_s, start = Sample(), _get_children_cpu_s(), time.perf_counter()
    yield sample
    sample.wall_s = time.perf_counter() - start
    sample.cpu_s = _get_children_cpu_s() - start_cpu_s


def time_commands(*commands: Command) -> Sample:
    with measure_time() as sample:
        for command in commands:
            run_command(command)
    return sample


def pin_to_one_core(command: Command) -> Command:
    return ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0))), *command]


def _get_children_cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime
