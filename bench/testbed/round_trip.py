#!/usr/bin/env python3
"""Measure one unthrottled worker at a long round trip, beside plain TCP with as many connections.

Prints one JSON line per run. `steady_mb_per_s` is the rate of the link between 30% and 90% of the
bytes, and `mb_per_s` includes the start of the process, the handshakes and slow start.
"""

from __future__ import annotations

import sys

sys.dont_write_bytecode = True

import argparse
import filecmp
import json
import os
import socket
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from delay import delay_packets
from interface import wait_until
from network import Host, LinkSettings, Network

DEFAULT_BINARY = Path(__file__).resolve().parents[2] / "target" / "release" / "cep"
SCHEDULER_PORT, HOLDER_PORT = 7000, 7100
VERSION = "bench@v1"
MTU = 60_000  # The processes that delay the packets would limit the rate of smaller ones.
CHUNK_BYTES = 1 << 20
SAMPLE_INTERVAL_S = 0.05


def count_connections(network: Network) -> int:
    with network.enter_host("worker"):
        table = Path("/proc/thread-self/net/tcp").read_text()
    return table.count(f":{HOLDER_PORT:04X} 01 ")


def measure_rates(network: Network, byte_count: int, run: Callable[[], object]) -> dict[str, int]:
    """Call `run`, which moves `byte_count` bytes to the worker."""
    samples, connection_count, start = [], 0, time.monotonic()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run)
        while not future.done():
            samples.append((time.monotonic(), network.read_counters()["worker"].received_bytes))
            connection_count = max(connection_count, count_connections(network))
            time.sleep(SAMPLE_INTERVAL_S)
        future.result()
    (first_time, first_bytes), (last_time, last_bytes) = (
        next((it for it in samples if it[1] - samples[0][1] >= share * byte_count), samples[-1])
        for share in (0.3, 0.9)
    )
    return {
        "mb_per_s": round(byte_count / (time.monotonic() - start) / 1e6),
        "steady_mb_per_s": round((last_bytes - first_bytes) / (last_time - first_time) / 1e6),
        "connection_count": connection_count,
    }


def transfer_plain(network: Network, byte_count: int, flow_count: int, algorithm: str) -> None:
    """Move `byte_count` bytes over `flow_count` connections, each as fast as it can."""
    chunk_indexes, payload = iter(range(byte_count // CHUNK_BYTES)), bytes(CHUNK_BYTES)
    with network.enter_host("holder"):
        listener = socket.create_server((network.get_address("holder"), 0))
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm.encode())

    def send_flow() -> None:
        with listener.accept()[0] as connection:
            for _ in chunk_indexes:
                connection.sendall(payload)

    def receive_flow() -> None:
        buffer = bytearray(CHUNK_BYTES)
        with network.enter_host("worker"), socket.create_connection(listener.getsockname()) as flow:
            while flow.recv_into(buffer):
                pass

    with listener, ThreadPoolExecutor(2 * flow_count) as executor:
        for future in [executor.submit(it) for it in [send_flow, receive_flow] * flow_count]:
            future.result()


def start_holder(
    network: Network, binary: Path, directory: Path, source: Path, stack: ExitStack
) -> None:
    """Start a scheduler and a node that has published `source`."""
    address = network.get_address("holder")

    def build_command(role: str, *arguments: str | Path) -> list[str | Path]:
        return [binary, "--config", directory / f"{role}.toml", *arguments]

    scheduler = f"only={address}:{SCHEDULER_PORT}"
    network.run_command("holder", [binary, "init", directory, "--scheduler", scheduler])
    node_directory, node_address = directory / "node", f"{address}:{HOLDER_PORT}"
    with network.enter_host("holder"):
        for command in (
            build_command("scheduler", "scheduler", "--name", "only", "--data", directory / "only"),
            build_command("node", "node", "--data", node_directory, "--listen", node_address),
        ):
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
        publish = build_command("publisher", "publish", VERSION, source, "--node", node_directory)
        wait_until(lambda: not subprocess.run(publish, capture_output=True).returncode, "publish")
    network.run_command("holder", build_command("publisher", "seal", VERSION))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--round-trip-ms", type=float, default=80)
    parser.add_argument("--gibibytes", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    binary, byte_count = options.binary.resolve(), options.gibibytes << 30
    algorithms = Path("/proc/sys/net/ipv4/tcp_allowed_congestion_control").read_text().split()
    network = Network([Host("holder"), Host("worker")], LinkSettings(MTU))
    with ExitStack() as stack:
        directory = Path(stack.enter_context(TemporaryDirectory(prefix="cep-", dir="/dev/shm")))
        source, output, cluster = (directory / name for name in ("source", "output", "cluster"))
        with source.open("wb") as file:
            block = os.urandom(CHUNK_BYTES + 1)
            file.writelines(block for _ in range(byte_count // len(block)))
            file.truncate(byte_count)
        stack.callback(network.close)
        network.create()
        stack.enter_context(delay_packets(network, options.round_trip_ms / 2))
        start_holder(network, binary, cluster, source, stack)
        get = [binary, "--config", cluster / "reader.toml", "get", VERSION, "source", "--json"]
        download = partial(network.run_command, "worker", [*get, "--output", output])
        for _ in range(options.repeats):
            rates = measure_rates(network, byte_count, download)
            if not filecmp.cmp(source, output, shallow=False):
                raise RuntimeError(f"{output} differs from {source}")
            output.unlink()
            print(json.dumps({"program": "cep", **rates}), flush=True)
            flow_count = rates["connection_count"]
            for algorithm in algorithms:
                transfer = partial(transfer_plain, network, byte_count, flow_count, algorithm)
                rates = measure_rates(network, byte_count, transfer)
                row = {"program": f"tcp-{algorithm}", **rates, "connection_count": flow_count}
                print(json.dumps(row), flush=True)


if __name__ == "__main__":
    main()
