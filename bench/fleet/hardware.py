"""Controls that measure a machine's limits: plain TCP, and plain writes of its outputs."""

from __future__ import annotations

import os
import random
import shutil
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

from usage import read_busy_s

PORT = 7300
SOURCE_COUNT = 8
BLOCK = os.urandom(1 << 20)


def serve_network() -> None:
    """Send bytes to each client until it closes its connection."""
    listener = socket.create_server(("", PORT), backlog=1024)

    def send_blocks(connection: socket.socket) -> None:
        with connection, suppress(OSError):
            while True:
                connection.sendall(BLOCK)

    def accept_connections() -> None:
        while True:
            threading.Thread(target=send_blocks, args=listener.accept()[:1], daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()


def measure_network(names: list[str], duration_s: float) -> dict[str, float]:
    """Receive from some of `names`. The CPU time includes what this machine sends meanwhile."""
    end_time, busy_s = time.monotonic() + duration_s, read_busy_s()

    def receive_blocks(name: str) -> int:
        buffer, byte_count = bytearray(len(BLOCK)), 0
        with suppress(OSError), socket.create_connection((name, PORT), duration_s) as connection:
            while time.monotonic() < end_time:
                byte_count += connection.recv_into(buffer)
        return byte_count

    with ThreadPoolExecutor(SOURCE_COUNT) as executor:
        sources = random.sample(names, min(SOURCE_COUNT, len(names)))
        byte_count = sum(executor.map(receive_blocks, sources))
    time.sleep(max(0.0, end_time - time.monotonic()))
    return {"tcp_bytes": byte_count, "tcp_s": duration_s, "tcp_cpu_s": read_busy_s() - busy_s}


def write_output(directory: Path, index: int, size: int) -> None:
    with (directory / str(index)).open("wb", buffering=0) as file:
        for offset in range(0, size, len(BLOCK)):
            file.write(memoryview(BLOCK)[: size - offset])
        os.fsync(file.fileno())


def measure_outputs(directory: Path, sizes: list[int]) -> dict[str, float]:
    """Write and sync files of `sizes`, twice: a virtual machine's first use of a page is slow."""
    cpu_times_s = []
    for _ in range(2):
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        start_time, busy_s = time.monotonic(), read_busy_s()
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(partial(write_output, directory), range(len(sizes)), sizes))
        cpu_times_s.append(read_busy_s() - busy_s)
    return {
        "write_s": time.monotonic() - start_time,
        "write_cpu_s": cpu_times_s[1],
        "first_write_cpu_s": cpu_times_s[0],
    }
