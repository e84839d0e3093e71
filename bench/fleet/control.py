#!/usr/bin/env python3
"""Move a workload's byte count between the machines over plain TCP, to measure the network's limit.

Run it on every machine. Each worker pulls blocks from a fixed set of random machines at its rate,
without TLS, disk or scheduler. It prints one JSON line with the completion time of each worker.
"""

import argparse
import asyncio
import contextlib
import json
import random
import time
from collections import deque
from pathlib import Path

SCHEDULER_COUNT = 3
PARALLEL_SOURCE_COUNT = 4
PULLS_PER_ASSIGNMENT = 32
BURST_S = 0.1

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


async def run_worker(arguments: argparse.Namespace, hosts: list[str]) -> float:
    """Return the seconds from the start time until this worker has received all of its bytes."""
    sources: deque[str | Connection] = deque(random.choices(hosts, k=arguments.source_count))
    pulls = iter(range(arguments.request_bytes // arguments.block_bytes))
    next_pull_time = arguments.start_time

    async def pull_blocks() -> None:
        nonlocal next_pull_time
        while True:
            source = sources.popleft()
            if isinstance(source, str):
                source = await asyncio.open_connection(source, arguments.port)
            for _ in range(PULLS_PER_ASSIGNMENT):
                if next(pulls, None) is None:
                    return
                next_pull_time = max(next_pull_time, time.time() - BURST_S)
                next_pull_time += arguments.block_bytes / arguments.bytes_per_s
                await asyncio.sleep(next_pull_time - time.time())
                source[1].write(b"\0")
                await source[0].readexactly(arguments.block_bytes)
            sources.append(source)

    await asyncio.sleep(arguments.start_time - time.time())
    await asyncio.gather(*(pull_blocks() for _ in range(min(PARALLEL_SOURCE_COUNT, len(sources)))))
    return round(time.time() - float(arguments.start_time), 2)


async def run_machine(arguments: argparse.Namespace) -> None:
    block = bytes(arguments.block_bytes)

    async def serve_pulls(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(ConnectionError, asyncio.CancelledError):
            while await reader.read(1):
                writer.write(block)

    hosts = arguments.hosts.read_text().split()[SCHEDULER_COUNT:]
    await asyncio.start_server(serve_pulls, "0.0.0.0", arguments.port, backlog=4096)
    tasks = [
        asyncio.create_task(run_worker(arguments, hosts)) for _ in range(arguments.worker_count)
    ]
    await asyncio.sleep(arguments.start_time + arguments.duration_s - time.time())
    times = [task.result() for task in tasks if task.done() and not task.exception()]
    print(json.dumps({"completion_s": times, "incomplete_count": len(tasks) - len(times)}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--hosts", type=Path, required=True, help="the host list; the first three are not used")
    add("--start-time", type=float, required=True, help="in seconds since the Unix epoch")
    add("--duration-s", type=float, required=True)
    add("--worker-count", type=int, default=6, help="on this machine")
    add("--source-count", type=int, default=30, help="per worker")
    add("--request-bytes", type=int, default=100_000_000)
    add("--bytes-per-s", type=float, default=1e6, help="the download rate of a worker")
    add("--block-bytes", type=int, default=16_384)
    add("--port", type=int, default=7300)
    asyncio.run(run_machine(parser.parse_args()))
