"""Ctrl-C during `Client.download` sometimes warns that "another program changed" its state, and skips its last sync.

Trigger: up to 600 interrupted downloads, and no other program. CONTROL=1 completes 30 downloads.
"""

import contextlib
import logging.handlers
import os
import shutil
import signal
import time

import cep
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    handler = logging.handlers.BufferingHandler(1000)
    logging.getLogger("cep").addHandler(handler)
    with start_cluster() as cluster:
        source = cluster.create_directory() / "a"
        source.write_bytes(os.urandom(8_000_000))
        client, url = cep.Client(download_limit="60MB"), f"{cluster.create_version(source)}/a"
        for index in range(30 if IS_CONTROL else 600):
            directory = cluster.create_directory()
            with contextlib.suppress(KeyboardInterrupt):
                signal.setitimer(signal.ITIMER_REAL, 0 if IS_CONTROL else 0.02)
                client.download(url, directory / "output")
            client.download(url, directory / "output")
            if messages := [record.getMessage() for record in handler.buffer if "another program" in record.getMessage()]:
                yield f"download {index}: {messages[0]}"
                return
            time.sleep(0.02)
            shutil.rmtree(directory)


run_reproduction(find_violations)
