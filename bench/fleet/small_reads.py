"""Small reads beside the job."""

from __future__ import annotations

import random
import subprocess
import threading
import time

import numpy as np

from workload import Ranges, Workload, count_bytes, generate_content, subtract_ranges

READ_BYTES, READ_INTERVAL_S, READ_TIMEOUT_S = 64 << 10, 2.0, 30


class SmallReader:
    """Reads a random small range at a time, as an interactive user of a busy host would."""

    def __init__(self, command: list[str], workload: Workload, lost_ranges: Ranges) -> None:
        self._command, self._workload, self._lost_ranges = command, workload, lost_ranges
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._read_ranges)
        self._reads: list[tuple[float, float, str]] = []

    def start(self) -> None:
        self._thread.start()

    def request_stop(self) -> None:
        self._is_stopped.set()

    def collect_reads(self) -> list[tuple[float, float, str]]:
        """Return the start, the duration and the outcome of each read, once the last has ended."""
        if self._thread.is_alive():
            self._thread.join()
        return self._reads

    def _read_ranges(self) -> None:
        first_time = time.monotonic()
        while not self._is_stopped.wait(random.uniform(0, 2 * READ_INTERVAL_S)):
            offset = random.randrange(self._workload.dataset_bytes - READ_BYTES)
            ranges = np.array([[offset, offset + READ_BYTES]])
            if count_bytes(subtract_ranges(ranges, self._lost_ranges)) < READ_BYTES:
                continue
            options = (
                f"--range={offset}:{READ_BYTES}",
                "--output=-",
                f"--timeout={READ_TIMEOUT_S}s",
            )
            start_time = time.monotonic()
            result = subprocess.run([*self._command, *options], capture_output=True)
            duration_s = round(time.monotonic() - start_time, 3)
            outcome = self._classify_result(result, offset, duration_s)
            self._reads.append((round(start_time - first_time, 1), duration_s, outcome))

    def _classify_result(
        self, result: subprocess.CompletedProcess[bytes], offset: int, duration_s: float
    ) -> str:
        expected = generate_content(self._workload.seed, offset, READ_BYTES)
        if result.returncode == 0:
            return "correct" if result.stdout == expected else "WRONG BYTES"
        if not expected.startswith(result.stdout):
            return "WRONG BYTES"
        return "timeout" if duration_s >= READ_TIMEOUT_S else f"exit status {result.returncode}"
