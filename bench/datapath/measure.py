"""Times commands, and summarizes repeated runs."""

from __future__ import annotations

import os
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

Command = Sequence[str | Path]

MADV_POPULATE_WRITE = 23


@dataclass
class Sample:
    """The wall time of one run, and the CPU time of the processes that ended during it."""

    wall_s: float = 0.0
    user_s: float = 0.0
    system_s: float = 0.0
    context_switch_count: int = 0
    server_user_s: float = 0.0
    server_system_s: float = 0.0


@dataclass
class Series:
    """The runs of one program on one case."""

    case: str
    program: str
    byte_count: int
    samples: list[Sample] = field(default_factory=list)

    def format_row(self) -> str:
        wall_ms = sorted(sample.wall_s * 1e3 for sample in self.samples)
        median_ms = statistics.median(wall_ms)
        switch_count = statistics.median(sample.context_switch_count for sample in self.samples)
        cells = [
            self.case,
            self.program,
            f"{median_ms:.1f} ({wall_ms[0]:.1f} to {wall_ms[-1]:.1f})",
            f"{self.byte_count / median_ms / 1e6:.2f}",
            self._format_cost([(it.user_s, it.system_s) for it in self.samples]),
            self._format_cost([(it.server_user_s, it.server_system_s) for it in self.samples]),
            f"{switch_count / self.byte_count * 1e6:.1f}",
        ]
        return "| " + " | ".join(cells) + " |"

    def _format_cost(self, times: list[tuple[float, float]]) -> str:
        total_s = statistics.median(user_s + system_s for user_s, system_s in times)
        user_s = statistics.median(user_s for user_s, _ in times)
        return f"{total_s / self.byte_count * 1e9:.2f} ({user_s / self.byte_count * 1e9:.2f})"


TABLE_HEADER = (
    "| Case | Program | Wall ms: median (range) | GB/s | Receiver's CPU s/GB (user) "
    "| Sender's | Receiver's context switches per MB |\n|---|---|---|---|---|---|---|"
)


def run_command(command: Command) -> None:
    result = subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr.strip()}")


def run_concurrently(commands: Sequence[Command], *, is_piped: bool = False) -> None:
    """Run `commands`. With `is_piped`, stdout of the first is a pipe that is spliced away."""
    stdout = subprocess.PIPE if is_piped else subprocess.DEVNULL
    with tempfile.TemporaryFile() as log, open(os.devnull, "wb") as null:
        processes = [subprocess.Popen(command, stdout=stdout, stderr=log) for command in commands]
        if pipe := processes[0].stdout:
            with pipe:
                while os.splice(pipe.fileno(), null.fileno(), 1 << 20):
                    pass
        if any([process.wait() for process in processes]):
            log.seek(0)
            raise RuntimeError(f"{commands[0]} failed: {log.read()[-1500:]!r}")


@contextmanager
def measure_time(server_ids: Sequence[int] = ()) -> Iterator[Sample]:
    """Yield a sample that is filled in when the block ends. `server_ids` are running processes."""
    sample, server_times = Sample(), _read_process_times(server_ids)
    before, start = resource.getrusage(resource.RUSAGE_CHILDREN), time.perf_counter()
    yield sample
    sample.wall_s = time.perf_counter() - start
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    sample.user_s = after.ru_utime - before.ru_utime
    sample.system_s = after.ru_stime - before.ru_stime
    sample.context_switch_count = (
        after.ru_nvcsw + after.ru_nivcsw - before.ru_nvcsw - before.ru_nivcsw
    )
    sample.server_user_s, sample.server_system_s = (
        end - begin
        for begin, end in zip(server_times, _read_process_times(server_ids), strict=True)
    )


def time_commands(*commands: Command) -> Sample:
    with measure_time() as sample:
        for command in commands:
            run_command(command)
    return sample


def pin_command(cores: Sequence[int], command: Command) -> Command:
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]


def prefault_memory(byte_count: int, cores: Sequence[int]) -> None:
    """Touch and free memory, so that the next allocations do not fault in a hypervisor."""
    program = (
        f"import mmap; memory = mmap.mmap(-1, {byte_count}, flags=mmap.MAP_PRIVATE); "
        f"memory.madvise(mmap.MADV_HUGEPAGE); memory.madvise({MADV_POPULATE_WRITE})"
    )
    run_command(pin_command(cores, [sys.executable, "-S", "-c", program]))


def _read_process_times(process_ids: Sequence[int]) -> list[float]:
    """Return the sums of the user and of the system seconds of `process_ids`."""
    rows = [Path(f"/proc/{it}/stat").read_text().rpartition(")")[2].split() for it in process_ids]
    ticks_per_s = os.sysconf("SC_CLK_TCK")
    return [sum(int(row[column]) for row in rows) / ticks_per_s for column in (11, 12)]
