"""Times `cep get --update` beside a new download, and counts the bytes that each receives.

Usage: python bench/update.py CEP_BINARY EMPTY_DIRECTORY
"""

import json
import os
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

MB = 1_000_000
BINARY, ROOT = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve()
GENERATOR = random.Random(1)


def run_command(*arguments: object) -> str:
    environment = os.environ | {"CEP_CONFIG": str(ROOT / "cluster/cluster.toml")}
    command = [str(item) for item in (BINARY, *arguments)]
    return subprocess.check_output(command, env=environment, cwd=ROOT, text=True)


def append_bytes(path: Path, byte_count: int) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("ab") as file:
        for start in range(0, byte_count, 100 * MB):
            file.write(GENERATOR.randbytes(min(100 * MB, byte_count - start)))


def change_bytes(path: Path, offsets: list[int], byte_count: int) -> None:
    with path.open("r+b") as file:
        for offset in offsets:
            file.seek(offset)
            file.write(GENERATOR.randbytes(byte_count))


def add_file(source: Path) -> None:
    append_bytes(source / "new", 5 * MB)


def append_record(source: Path) -> None:
    append_bytes(source / "0/0", 5 * MB)
    change_bytes(source / "0/0", [4], 4)


def change_regions(source: Path) -> None:
    change_bytes(source / "0/0", GENERATOR.sample(range(500 * MB), 50), MB // 10)


def change_everything(source: Path) -> None:
    change_bytes(source / "0/0", list(range(0, 544 * MB, MB)), MB)


def measure_case(file_count: int, file_bytes: int, change: Callable[[Path], None]) -> None:
    name, source = f"{change.__name__}-{file_count}", ROOT / "work/source"
    for index in range(file_count):
        append_bytes(source / str(index // 1000) / str(index), file_bytes)
    append_bytes(source / "grid", 1000)
    for label in "12":
        run_command("publish", f"{name}@{label}", source, "--node", "cluster/node-0")
        run_command("seal", f"{name}@{label}")
        if label == "1":
            run_command("get", f"{name}@1", "--output", "work/mirror", "--json")
            change(source)
    for output, options in [("work/mirror", ["--update"]), ("work/copy", [])]:
        start_time = time.monotonic()
        lines = run_command("get", f"{name}@2", "--output", output, "--json", *options)
        duration = time.monotonic() - start_time
        received_bytes = json.loads(lines.splitlines()[-1])["received_bytes"]
        subprocess.run(["diff", "-r", source, ROOT / output], check=True)
        print(f"{name} {output}: {duration:.2f} s, {received_bytes} bytes", flush=True)
    for label in "12":
        run_command("rm", f"{name}@{label}")
    shutil.rmtree(ROOT / "work")


run_command("cluster", "up", "cluster", "--nodes", 1, "--schedulers", 1)
try:
    measure_case(100, 5_440_000, add_file)
    measure_case(100_000, 1000, add_file)
    for change in (append_record, change_regions, change_everything):
        measure_case(1, 544 * MB, change)
finally:
    run_command("cluster", "down", "cluster")
