"""A barrier for all machines, so that each step starts as soon as the previous one has ended."""

from __future__ import annotations

import socket
import threading
import time
from collections import Counter
from contextlib import suppress

PORT = 7400
ARRIVAL_TIMEOUT_S = 60.0
"""How long a step waits for the last machines, once nine tenths have arrived."""
RELEASE_DELAY_S = 1.5


class BarrierServer:
    def __init__(self, machine_count: int) -> None:
        self._machine_count = machine_count
        self._arrival_counts: Counter[int] = Counter()
        self._release_times: dict[int, float] = {}
        self._condition = threading.Condition()
        self._listener = socket.create_server(("", PORT), backlog=machine_count)
        threading.Thread(target=self._accept_machines, daemon=True).start()

    def _accept_machines(self) -> None:
        while True:
            connection = self._listener.accept()[0]
            threading.Thread(target=self._serve_machine, args=(connection,), daemon=True).start()

    def _serve_machine(self, connection: socket.socket) -> None:
        with connection, suppress(OSError):
            for step, _ in enumerate(connection.makefile()):
                connection.sendall(f"{self._wait_for_release(step)}\n".encode())

    def _wait_for_release(self, step: int) -> float:
        with self._condition:
            self._arrival_counts[step] += 1
            count = self._arrival_counts[step]
            timeout_s = ARRIVAL_TIMEOUT_S if count >= 0.9 * self._machine_count else None
            if count < self._machine_count:
                self._condition.wait_for(lambda: step in self._release_times, timeout_s)
            self._condition.notify_all()
            return self._release_times.setdefault(step, time.time() + RELEASE_DELAY_S)


class Barrier:
    def __init__(self, server_name: str) -> None:
        while True:
            with suppress(OSError):
                self._connection = socket.create_connection((server_name, PORT))
                break
            time.sleep(1)
        self._lines = self._connection.makefile()

    def wait_for_machines(self) -> float:
        """Return a Unix time shortly after the last arrival, which is the same on all machines."""
        self._connection.sendall(b"\n")
        return float(self._lines.readline())
