"""A configuration from a pipe, as in `python job.py <(decrypt reader.toml)`, no longer works.

CONTROL=1 passes the file.
"""

import os

import cep
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory = cluster.create_directory()
        (directory / "file").write_bytes(b"content")
        url = f"{cluster.create_version(directory)}/file"
        reader, writer = os.pipe()
        os.write(writer, cluster.config.read_bytes())
        os.close(writer)
        config = cluster.config if IS_CONTROL else f"/dev/fd/{reader}"
        for _ in range(2):
            try:
                assert cep.read_array(url, 0, "u1", 7, config=config).tobytes() == b"content"
            except cep.InvalidRequestError as error:
                yield str(error)


run_reproduction(find_violations)
