"""A stream that is closed soon after its start must not remain an active request."""

import json
import os
import time

import cep
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

STREAM_COUNT = 100


def find_violations():
    with start_cluster() as cluster:
        source = cluster.create_directory() / "thetao.bin"
        source.write_bytes(os.urandom(5_000_000))
        client, version = cep.Client(), cluster.create_version(source)
        for index in range(STREAM_COUNT):
            with client.stream(f"{version}/thetao.bin", window="256KiB") as blocks:
                if IS_CONTROL:
                    next(blocks)
                time.sleep(index * 0.0002)
        time.sleep(15)
        states = [request["state"] for request in json.loads(cluster.run_command("requests", "--json").stdout)]
        if active_count := states.count("active"):
            yield f"{active_count} of {STREAM_COUNT} closed streams are active after 15 s"


if __name__ == "__main__":
    run_reproduction(find_violations)
