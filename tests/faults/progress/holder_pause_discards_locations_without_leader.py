"""Without a leader, a holder's pause of 3 s fails that read and all later ones of its file. Control: no pause."""

import os
import signal
import threading

import cep
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        source, expected = cluster.create_directory() / "data.bin", os.urandom(100_000)
        source.write_bytes(expected)
        url, client = f"{cluster.create_version(source)}/data.bin", cep.Client()
        client.read(url)
        cluster.send_signal("scheduler-0", signal.SIGKILL)
        assert client.read(url) == expected
        if not IS_CONTROL:
            cluster.send_signal("node-0", signal.SIGSTOP)
            threading.Timer(3, cluster.send_signal, ["node-0", signal.SIGCONT]).start()
            threading.Event().wait(0.2)
        for index in range(2):
            try:
                assert client.read(url) == expected
            except cep.CepError as error:
                yield f"read {index} raised {error!r}"


run_reproduction(find_violations)
