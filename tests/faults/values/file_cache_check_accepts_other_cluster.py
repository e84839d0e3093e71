"""`filecache::` with `check_files=True` must notice that a version's name now has another digest."""

import tempfile

import cep  # noqa: F401
import fsspec
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with tempfile.TemporaryDirectory() as cache_directory:
        # The control changes the length too.
        for expected in (b"test" * 1000, b"real" * (1001 if IS_CONTROL else 1000)):
            with start_cluster() as cluster:
                source = cluster.create_directory() / "thetao.bin"
                source.write_bytes(expected)
                url = f"filecache::cep://{cluster.create_version(source)}/thetao.bin"
                options = {"cache_storage": cache_directory, "check_files": True}
                with fsspec.open(url, filecache=options, cep={"config": str(cluster.config)}) as file:
                    if (actual := file.read()) != expected:
                        yield f"{url} starts with {actual[:4]!r}; expected {expected[:4]!r}"


if __name__ == "__main__":
    run_reproduction(find_violations)
