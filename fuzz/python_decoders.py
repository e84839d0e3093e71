"""Seeded mutation of the inputs that only Python or the command line decodes.

Usage: python fuzz/python_decoders.py TARGET SECONDS [SEED], with the package and its test extras.
`docs/simulation.md` lists the targets. The status is 1 if an input has failed.
"""

import copy
import glob
import gzip
import json
import random
import subprocess
import sys
import tempfile
import time
import traceback
import warnings
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

import cep
from cep import _native

DATASET = xr.Dataset(
    {"v": (("time", "x"), np.arange(120.0).reshape(4, 30), {f"a{i}": i for i in range(20)})},
    {
        "time": xr.date_range("2020-01-01", periods=4, calendar="noleap", use_cftime=True),
        "x": np.arange(30),
    },
)
SCALARS = [None, True, -1, 0, 1, 7, 2**31, 2**64, 0.5, "", "x", "list", "dict", [], {}]
FILE_NAMES = ["a", "b", "ab", ".a", "a.b", "é", "d/a", "d/.b", "d/e/a", "d.e/b", ".d/a"]
GLOB_TOKENS = [*"abde./é", "*", "*", "?", "[ab]", "[!a]", "[a-d]", "/"]

Check = Callable[[random.Random], object]


def run_command(*arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "cep", *map(str, arguments)]
    return subprocess.run(command, check=check, capture_output=True, text=True)


def publish_source(root: Path) -> str:
    """Seals `root/source` as `fuzz@v1`, and returns the path of the configuration."""
    config = str(root / "cluster" / "cluster.toml")
    client = cep.Client(config)
    client.publish("fuzz@v1", root / "source", root / "cluster" / "node-0")
    client.seal("fuzz@v1")
    return config


def publish_series(root: Path) -> str:
    for index in range(2):
        DATASET.isel(time=[2 * index, 2 * index + 1]).to_netcdf(root / "source" / f"{index}.nc")
    return publish_source(root)


def list_entries(value: object) -> list[tuple[Any, Any]]:
    """Returns the container and the key of each value below `value`."""
    if not isinstance(value, dict | list):
        return []
    keys = list(value) if isinstance(value, dict) else range(len(value))
    return [entry for key in keys for entry in [(value, key), *list_entries(value[key])]]


def mutate_json(text: bytes, generator: random.Random) -> bytes:
    """Deletes one value, or replaces it by a scalar or by another of the document."""
    entries = list_entries(document := json.loads(text))
    (container, key), (other, other_key) = generator.choices(entries, k=2)
    container[key] = generator.choice([generator.choice(SCALARS), copy.deepcopy(other[other_key])])
    if generator.random() < 0.2:
        del container[key]
    return json.dumps(document, separators=(",", ":")).encode()


def prepare_saved_reader(root: Path) -> Check:
    config, path = publish_series(root), root / "saved"
    cep.DatasetReader("fuzz@v1/*.nc", config=config).save(path)
    original = gzip.decompress(path.read_bytes())

    def check_input(generator: random.Random) -> None:
        path.write_bytes(gzip.compress(mutate_json(original, generator)))
        with suppress(cep.InvalidRequestError):
            cep.DatasetReader.load(path, config=config)

    return check_input


def prepare_description(root: Path) -> Check:
    options = {"isel": {"x": [3, 9]}, "config": publish_series(root)}
    cep.download_dataset("fuzz@v1/*.nc", ["v"], output=root / "output", **options)
    original = (path := root / "output.dataset.json").read_bytes()

    def check_input(generator: random.Random) -> None:
        path.write_bytes(mutate_json(original, generator))
        try:
            result = cep.open_output(root / "output").load()
        except Exception:
            return
        for name in result.data_vars:
            expected = DATASET[name].sel(x=result["x"], time=result["time"])
            assert (result[name] == expected).all(), path.read_text()

    return check_input


def prepare_hdf5(root: Path) -> Check:
    def scan_content(content: bytes | bytearray, ranges: list[range]) -> None:
        def read_range(offset: int, length: int) -> bytes:
            ranges.append(range(offset, offset + length))
            return bytes(content[offset : offset + length])

        _native.scan_hdf5(read_range, len(content), 1, [])

    samples: list[tuple[bytes, list[range]]] = []
    for engine in ("netcdf4", "h5netcdf"):
        DATASET.to_netcdf(path := root / engine, engine=engine, unlimited_dims=["time"])
        samples.append((path.read_bytes(), []))
        scan_content(*samples[-1])

    def check_input(generator: random.Random) -> None:
        original, metadata = generator.choice(samples)
        content = bytearray(original)
        for offsets in filter(None, generator.choices(metadata, k=generator.randint(1, 4))):
            offset, length = generator.choice(offsets), generator.choice([1, 1, 2, 4, 8])
            values = [bytes(length), b"\xff" * length, generator.randbytes(length)]
            content[offset : offset + length] = generator.choice(values)
        with suppress(ValueError):
            scan_content(content, [])

    return check_input


def prepare_glob(root: Path) -> Check:
    for name in FILE_NAMES:
        (path := root / "source" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(name)
    config = publish_source(root)

    def check_input(generator: random.Random) -> None:
        pattern = "".join(generator.choices(GLOB_TOKENS, k=generator.randint(1, 4)))
        if (
            "**" in pattern
            or not glob.has_magic(pattern)
            or {"", ".", ".."} & {*pattern.split("/")}
        ):
            return
        pattern = generator.choice(["", "", "**/", "d/**/"]) + pattern
        with tempfile.TemporaryDirectory(dir=root) as directory:
            output = Path(directory, "output")
            url = f"cep://fuzz@v1/{pattern}"
            result = run_command("get", url, "-o", output, "--config", config, check=False)
            actual = {path.read_text() for path in output.rglob("*") if path.is_file()}
        matches = glob.glob(pattern, root_dir=root / "source", recursive=True)
        prefixes = tuple(f"{match}/" for match in matches)
        expected = {name for name in FILE_NAMES if f"{name}/".startswith(prefixes)}
        assert (result.returncode, actual) == (0 if expected else 2, expected), (pattern, actual)

    return check_input


TARGETS = {
    "saved-reader": prepare_saved_reader,
    "description": prepare_description,
    "hdf5": prepare_hdf5,
    "glob": prepare_glob,
}


def run_inputs(check_input: Check, duration_s: float, first_seed: int) -> bool:
    """Prints the first failure at each line of code, and returns whether there was none."""
    deadline, seed, failures = time.monotonic() + duration_s, first_seed, Counter[str]()
    while time.monotonic() < deadline:
        try:
            check_input(random.Random(seed))
        except KeyboardInterrupt:
            raise
        except BaseException as error:  # A panic is no `Exception`.
            frame = traceback.extract_tb(error.__traceback__)[-1]
            failures[location := f"{frame.filename}:{frame.lineno}"] += 1
            if failures[location] == 1:
                print(f"seed {seed}: {location}: {error!r:.300}")
        seed += 1
    print(f"{seed - first_seed} inputs, {failures.total()} failures")
    return not failures


def main() -> None:
    target, duration_s, first_seed = [*sys.argv[1:], "0"][:3]
    warnings.simplefilter("ignore")
    with tempfile.TemporaryDirectory() as name:
        (Path(name) / "source").mkdir()
        run_command("cluster", "up", f"{name}/cluster", "--schedulers=1", "--nodes=1")
        try:
            is_clean = run_inputs(TARGETS[target](Path(name)), float(duration_s), int(first_seed))
        finally:
            run_command("cluster", "down", f"{name}/cluster")
    sys.exit(0 if is_clean else 1)


if __name__ == "__main__":
    main()
