"""Ctrl-C cancels `Client.seal`, so the version stays open if its nodes had not finished their checks."""

import os
import signal
import threading
import time

import cep
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

VERSION = "ocean@v1"


def find_violations():
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with start_cluster() as cluster:
        source = cluster.create_directory() / "tile-0.bin"
        source.write_bytes(os.urandom(100_000))
        cluster.publish_path(VERSION, source, 0)
        client = cep.Client()
        client.list_versions()
        # The pause stands for a node that hashes its files again.
        cluster.send_signal("node-0", signal.SIGSTOP)
        threading.Timer(1, os.kill, (os.getpid(), signal.SIGINT)).start()
        try:
            client.seal(VERSION, dry_run=IS_CONTROL)
            raise AssertionError("the seal has returned before the signal")
        except KeyboardInterrupt:
            time.sleep(3)
        assert client.list_versions()[0].digest is None, "the version was sealed during the pause"
        cluster.send_signal("node-0", signal.SIGCONT)
        time.sleep(8)
        if client.list_versions()[0].digest is not None:
            yield "the version was still open 3 s after KeyboardInterrupt, and was sealed afterwards"


if __name__ == "__main__":
    run_reproduction(find_violations)
