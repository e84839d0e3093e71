"""Fetch the vector reads in ./plan.json into ./output.bin, in random order."""

from __future__ import annotations

import json
import os
import random
import sys
import time
from pathlib import Path

from XRootD import client

RETRY_DELAY_S = 0.2


def fetch_requests(requests: list[tuple[str, list[list[int]]]]) -> None:
    output_descriptor = os.open("output.bin", os.O_WRONLY | os.O_CREAT, 0o644)
    files: dict[str, client.File] = {}
    while requests:
        url, ranges = requests[-1]
        if url not in files:
            files[url] = client.File()
            status, _ = files[url].open(url)
        if files[url].is_open():
            status, response = files[url].vector_read([(a, b - a) for a, b in ranges])
        if status.ok:
            requests.pop()
            for chunk in response.chunks:
                os.pwrite(output_descriptor, chunk.buffer, chunk.offset)
        else:
            print(f"a read of {url} failed: {status.message}", flush=True)
            del files[url]
            time.sleep(RETRY_DELAY_S)
    Path("complete").touch()


if __name__ == "__main__":
    plan = json.loads(Path("plan.json").read_text())
    random.shuffle(plan)
    Path("ready").touch()
    if sys.stdin.readline():
        fetch_requests(plan)
