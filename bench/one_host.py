#!/usr/bin/env python3
"""Many tasks on one host read ranges of one file: cep beside an nginx cache there. Needs root.

The storage servers and the host have a network namespace each, joined by an unthrottled veth link.
Every output file is compared with the source. Each run starts with empty caches on the host, and
the systems alternate. The system `cep` has an agent, and `standalone` has none. `reference` is the
executable in CEP_OLD_BINARY, without an agent. The system `local` copies each range from the source
file with `dd`, which shows the cost of the outputs.
"""

from __future__ import annotations

import argparse
import json
import os
import random
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

BINARIES = {
    "cep": Path(os.environ.get("CEP_BINARY", "target/release/cep")).resolve(),
    "reference": Path(os.environ.get("CEP_OLD_BINARY", "target/release/cep")).resolve(),
}
STORAGE_ADDRESS, HOST_ADDRESS = "10.89.0.1", "10.89.0.2"
ON_HOST = ["nsenter", "--net=/run/netns/host"]
MIB = 1 << 20
NGINX_HEADER = """daemon off; user root; worker_processes 8; pid nginx.pid; error_log stderr;
events { worker_connections 4096; }
http { access_log off; client_body_temp_path body; proxy_temp_path proxy; sendfile on;
fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;"""
NGINX_ORIGIN = f"""server {{ listen {STORAGE_ADDRESS}:8443 ssl; ssl_certificate ../tls.pem;
ssl_certificate_key ../tls.key; ssl_ciphers ECDHE-RSA-AES128-GCM-SHA256; root ../source; }} }}"""
NGINX_CACHE = f"""proxy_cache_path cache keys_zone=slices:16m use_temp_path=off;
upstream origin {{ server {STORAGE_ADDRESS}:8443; keepalive 64; }}
server {{ listen 127.0.0.1:8080; location / {{ slice 1m; proxy_cache slices; proxy_cache_lock on;
proxy_cache_key $uri$slice_range; proxy_set_header Range $slice_range; proxy_cache_valid 206 1h;
proxy_http_version 1.1; proxy_set_header Connection ""; proxy_pass https://origin; }} }} }}"""

Task = tuple[float, int, int]  # start_s, offset, length
STREAM_CASES = ("streams", "same-streams", "null-streams")
# The consumer of a stream. It fails unless it gets the number of bytes in its argument.
COUNT_BYTES = 'test "$("$@" | wc -c)" = "$0"'


def run_command(*command: object) -> str:
    return subprocess.run(
        [str(x) for x in command], check=True, capture_output=True, text=True
    ).stdout


def create_network() -> None:
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run")
    for arguments in (
        "link set lo up",
        "netns add host",
        "link add storage mtu 9000 type veth peer name eth0 mtu 9000 netns host",
        f"address add {STORAGE_ADDRESS}/24 dev storage",
        "link set storage up",
        f"-n host address add {HOST_ADDRESS}/24 dev eth0",
        "-n host link set eth0 up",
        "-n host link set lo up",
    ):
        run_command("ip", *arguments.split())


def read_link_bytes() -> int:
    link = json.loads(run_command("ip", "-j", "-s", "link", "show", "storage"))[0]
    return int(link["stats64"]["tx"]["bytes"])


def read_child_cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


@contextmanager
def start_process(*command: object) -> Iterator[None]:
    process = subprocess.Popen([str(x) for x in command], stderr=subprocess.DEVNULL)
    try:
        time.sleep(1.5)
        assert process.poll() is None, f"{command} has exited with {process.returncode}"
        yield
    finally:
        process.terminate()
        process.wait()


def build_nginx_command(directory: Path, configuration: str) -> list[object]:
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "nginx.conf").write_text(NGINX_HEADER + configuration)
    return ["nginx", "-p", directory, "-c", "nginx.conf"]


def build_cep_command(root: Path, build: str, role: str, *arguments: object) -> list[object]:
    return [BINARIES[build], "--config", root / build / "config" / f"{role}.toml", *arguments]


def generate_tasks(case: str, arguments: argparse.Namespace, seed: int) -> list[Task]:
    """Return the tasks of `case`, which README.md describes."""
    generator, count, size = random.Random(seed), arguments.tasks, arguments.file_mib * MIB
    if case == "disjoint":
        return [(0, index * (size // count), size // count) for index in range(count)]
    if case == "single":
        return [(0, 0, size)]
    if case == "same-streams":
        return [(0, 0, min(size, 187_000_000))] * (count // 2)
    length = size // 32
    regions = generator.choices(range(31), [1 / (rank + 1) for rank in range(31)], k=count)
    return [
        (
            0.04 * index * (case == "staggered"),
            region * length + generator.randrange(length),
            length,
        )
        for index, region in enumerate(regions)
    ]


def count_distinct_bytes(tasks: list[Task]) -> int:
    total = end = 0
    for _, offset, length in sorted(tasks, key=lambda task: task[1]):
        total += max(0, offset + length - max(offset, end))
        end = max(end, offset + length)
    return total


def build_task_command(
    system: str, case: str, task: Task, root: Path, output: Path | None
) -> list[object]:
    """Return the command that writes the range of `task` to `output`, or else to stdout."""
    _, offset, length = task
    prefix = [] if output or case == "null-streams" else ["sh", "-c", COUNT_BYTES, length]
    return [*prefix, *build_read_command(system, offset, length, root, output or "-")]


def build_read_command(
    system: str, offset: int, length: int, root: Path, output: Path | str
) -> list[object]:
    if system == "nginx":
        return [
            "curl",
            "-sf",
            "-r",
            f"{offset}-{offset + length - 1}",
            "-o",
            output,
            "127.0.0.1:8080/a",
        ]
    if system == "local":
        options = ["bs=1M", "iflag=skip_bytes,count_bytes", f"skip={offset}", f"count={length}"]
        return ["dd", f"if={root}/source/a", *([] if output == "-" else [f"of={output}"]), *options]
    arguments = ("get", "d@v1", "--range", f"{offset}:{length}", "--output", output)
    return build_cep_command(root, system if system in BINARIES else "cep", "reader", *arguments)


def check_output(output: Path, task: Task, source: Path) -> None:
    _, offset, length = task
    assert output.stat().st_size == length, (
        f"{output} has {output.stat().st_size} bytes, expected {length}"
    )
    run_command("cmp", "-n", length, "-i", f"0:{offset}", output, source)


def read_host_memory() -> int:
    """Return the anonymous and shared memory of the processes in the host's network namespace."""
    namespace, byte_count = os.stat("/run/netns/host").st_ino, 0
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, IndexError):
            if (process / "ns/net").stat().st_ino == namespace:
                status = (process / "status").read_text()
                # Two processes map each shared buffer of an agent.
                for field, factor in (("RssAnon:", 1024), ("RssShmem:", 512)):
                    byte_count += factor * int(status.partition(field)[2].split()[0])
    return byte_count


@contextmanager
def sample_memory(samples: list[int]) -> Iterator[None]:
    stop = threading.Event()

    def sample_until_stopped() -> None:
        while not stop.wait(0.2):
            samples.append(read_host_memory())

    thread = threading.Thread(target=sample_until_stopped)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def measure_run(system: str, tasks: list[Task], root: Path, case: str) -> dict[str, float]:
    directory, is_stream = root / "host", case in STREAM_CASES
    directory.mkdir()
    daemon: list[object] = ["sleep", "infinity"]
    if system == "nginx":
        daemon = build_nginx_command(directory / "nginx", NGINX_CACHE)
    elif system == "cep":
        daemon = build_cep_command(root, "cep", "reader", "agent")
    memory_samples = [0]
    cpu_before_s, bytes_before = read_child_cpu_s(), read_link_bytes()
    with start_process(*ON_HOST, *daemon), sample_memory(memory_samples):
        started_at, processes = time.monotonic(), []
        for index, task in enumerate(tasks):
            output = None if is_stream else directory / str(index)
            command = [*ON_HOST, *build_task_command(system, case, task, root, output)]
            time.sleep(max(0, started_at + task[0] - time.monotonic()))
            processes.append(
                subprocess.Popen(
                    [str(x) for x in command], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
                )
            )
        statuses = [process.wait() for process in processes]
        makespan_s = time.monotonic() - started_at
    cpu_s, link_bytes = read_child_cpu_s() - cpu_before_s, read_link_bytes() - bytes_before
    assert not any(statuses), f"{system}: exit statuses {set(statuses)}"
    with ThreadPoolExecutor(16) as executor:
        outputs = [directory / str(index) for index in range(len(tasks)) if not is_stream]
        list(executor.map(check_output, outputs, tasks, [root / "source" / "a"] * len(tasks)))
    shutil.rmtree(directory)
    return {
        "makespan_s": makespan_s,
        "cpu_s_per_gb": cpu_s / sum(length for *_, length in tasks) * 1e9,
        "link_copies": link_bytes / count_distinct_bytes(tasks),
        "memory_gb": max(memory_samples) / 1e9,
    }


def start_storage(root: Path, file_mib: int) -> None:
    (root / "source").mkdir()
    with open(root / "source" / "a", "wb") as file:
        file.writelines(os.urandom(MIB) for _ in range(file_mib))
    run_command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=origin",
                "-keyout", root / "tls.key", "-out", root / "tls.pem")  # fmt: skip
    command = build_nginx_command(root / "origin", NGINX_ORIGIN)
    subprocess.Popen([str(x) for x in command], stderr=subprocess.DEVNULL)


def start_cluster(root: Path, build: str, port: int) -> None:
    """Start a scheduler and two nodes of `build`, and publish the source on both."""
    directory, build_command = root / build, partial(build_cep_command, root, build)
    directory.mkdir()
    address = f"a={STORAGE_ADDRESS}:{port}"
    run_command(BINARIES[build], "init", directory / "config", "--scheduler", address)
    nodes = [directory / f"node-{index}" for index in range(2)]
    for command in (
        build_command("scheduler", "scheduler", "--name", "a", "--data", directory / "scheduler"),
        *(build_command("node", "node", "--data", node) for node in nodes),
    ):
        subprocess.Popen([str(x) for x in command], stderr=subprocess.DEVNULL)
    time.sleep(4)
    for node in nodes:
        run_command(*build_command("publisher", "publish", "d@v1", root / "source", "--node", node))
    run_command(*build_command("publisher", "seal", "d@v1"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    cases = ["together", "staggered", "disjoint", "single", *STREAM_CASES]
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases[:3])
    systems = ["cep", "nginx", "local", "standalone", "reference"]
    parser.add_argument("--systems", nargs="+", choices=systems, default=systems[:3])
    parser.add_argument("--tasks", type=int, default=128)
    parser.add_argument("--file-mib", type=int, default=4096)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    if "reference" in arguments.systems and "CEP_OLD_BINARY" not in os.environ:
        parser.error("the system `reference` needs the variable CEP_OLD_BINARY")
    if os.getpid() != 1:  # In these namespaces, the exit ends all processes and mounts.
        options = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *options, sys.executable, "-Bu", *sys.argv])
    create_network()
    run_command("mount", "-t", "tmpfs", "-o", "size=90%", "tmpfs", "/dev/shm")
    root = Path(tempfile.mkdtemp(dir="/dev/shm"))
    start_storage(root, arguments.file_mib)
    start_cluster(root, "cep", 7000)
    if "reference" in arguments.systems:
        start_cluster(root, "reference", 7001)
    for system in arguments.systems:  # A warm-up.
        measure_run(
            system, generate_tasks(arguments.cases[0], arguments, 0), root, arguments.cases[0]
        )
    for case in arguments.cases:
        runs: dict[str, list[dict[str, float]]] = {system: [] for system in arguments.systems}
        for repeat in range(arguments.repeats):
            for system, results in runs.items():
                tasks = generate_tasks(case, arguments, arguments.seed + repeat)
                results.append(measure_run(system, tasks, root, case))
        for system, results in runs.items():
            columns = {
                key: sorted(round(result[key], 2) for result in results) for key in results[0]
            }
            medians = {key: statistics.median(values) for key, values in columns.items()}
            print(json.dumps({"case": case, "system": system, **medians, "runs": columns}))


if __name__ == "__main__":
    main()
