"""A version that is removed during a transfer raises `InvalidRequestError`, not `VersionRemovedError`.

Trigger: `cep rm` while `Client.download`, `Client.stream` or a scheduled `Client.read` runs.
CONTROL=1 removes the version before the call.
"""

import threading

import cep
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        source = cluster.create_directory() / "a.bin"
        source.write_bytes(bytes(40 << 20))
        client = cep.Client(download_limit="2MB")
        calls = {
            "download": lambda url: client.download(url, cluster.create_directory() / "output"),
            "stream": lambda url: sum(map(len, client.stream(url))),
            "read": client.read,
        }
        for name, call in calls.items():
            version = cluster.create_version(source)
            timer = threading.Timer(1.5, cluster.run_command, ["rm", version])
            timer.start()
            if IS_CONTROL:
                timer.join()
            try:
                call(f"{version}/a.bin")
            except cep.VersionNotFoundError:
                pass
            except cep.CepError as error:
                yield f"{name} has raised {error!r}"
            else:
                raise AssertionError(f"{name} has completed")
            timer.join()


run_reproduction(find_violations)
