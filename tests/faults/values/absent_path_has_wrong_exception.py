"""download and stream raise InvalidRequestError for an absent path, not PathNotFoundError. Control: read and stat."""

import cep
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        source = cluster.create_directory() / "data.bin"
        source.write_bytes(b"data")
        url, client = f"{cluster.create_version(source)}/absent.bin", cep.Client()
        calls = {"download": lambda: client.download(url, cluster.directory / "output"), "stream": lambda: list(client.stream(url))}
        if IS_CONTROL:
            calls = {"read": lambda: client.read(url), "stat": lambda: client.stat(url)}
        for name, call in calls.items():
            try:
                call()
                yield f"{name} succeeded"
            except cep.PathNotFoundError:
                pass
            except cep.CepError as error:
                yield f"{name} raised {error!r}; expected PathNotFoundError"


run_reproduction(find_violations)
