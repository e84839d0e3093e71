"""Compares the rate of one stream with that of a download, through each interface."""

import argparse
import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import numpy as np
from local_cluster import start_cluster

import cep

COMPARED_BLOCK_BYTES = 1 << 20


class Sample(NamedTuple):
    """A version whose only file is `source`."""

    config: Path
    version: str
    source: Path
    content: bytes
    build_directory: Path


def time_command(sample: Sample, output: Path) -> tuple[float, float]:
    command: list[str | Path] = [sample.build_directory / "cep", "get", sample.version]
    command += ["--config", sample.config, "--linger", "0", "--output"]
    start = time.perf_counter()
    subprocess.run([*command, output], check=True, capture_output=True)
    middle, offset = time.perf_counter(), 0
    with subprocess.Popen([*command, "-"], stdout=subprocess.PIPE, stderr=subprocess.PIPE) as child:
        assert child.stdout is not None
        buffer = memoryview(bytearray(COMPARED_BLOCK_BYTES))
        while length := os.readv(child.stdout.fileno(), [buffer]):
            assert sample.content.startswith(buffer[:length], offset)
            offset += length
    assert (child.returncode, offset) == (0, len(sample.content))
    return middle - start, time.perf_counter() - middle


def time_python(sample: Sample, output: Path) -> tuple[float, float]:
    client, start = cep.Client(sample.config), time.perf_counter()
    client.download(sample.version, output)
    middle, offset = time.perf_counter(), 0
    for block in client.stream(sample.version):
        assert sample.content.startswith(block, offset)
        offset += len(block)
    assert offset == len(sample.content)
    return middle - start, time.perf_counter() - middle


def time_rust(sample: Sample, output: Path) -> tuple[float, float]:
    example = sample.build_directory / "examples" / "time_stream"
    text = subprocess.check_output([example, sample.config, sample.version, sample.source, output])
    download_seconds, stream_seconds = map(float, text.split())
    return download_seconds, stream_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, default=2000)
    parser.add_argument("--upload-limit", help="the rate of the holder, such as 1250MB")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--build-directory", type=Path, default=Path("target/release"))
    arguments = parser.parse_args()
    options = ["--upload-limit", arguments.upload_limit] if arguments.upload_limit else []
    content = np.random.default_rng().bytes(arguments.megabytes * 10**6)
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), 1, options) as cluster,
    ):
        source = cluster.write_files({"a": content}) / "a"
        version = cluster.publish_path(source)
        sample = Sample(cluster.config, version, source, content, arguments.build_directory)
        for name, measure in ("CLI", time_command), ("Rust", time_rust), ("Python", time_python):
            cells = []
            for _ in range(arguments.runs):
                # A download is fastest without a disk.
                with tempfile.TemporaryDirectory(dir="/dev/shm") as output_directory:
                    durations = measure(sample, output := Path(output_directory, "output"))
                    subprocess.run(["cmp", output, source], check=True)
                download, stream = (arguments.megabytes / seconds for seconds in durations)
                cells.append(f"{stream:.0f} / {download:.0f} = {stream / download:.0%}")
            print(f"{name}, MB/s of the stream / the download:", "; ".join(cells), flush=True)


if __name__ == "__main__":
    main()
