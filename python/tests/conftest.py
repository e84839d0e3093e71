import random
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import LocalCluster, start_cluster

import cep


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """The cluster of all tests that inject no fault. It is also the default configuration."""
    directory = tmp_path_factory.mktemp("cluster")
    with start_cluster(directory) as cluster, pytest.MonkeyPatch.context() as patch:
        patch.setenv("CEP_CONFIG", str(cluster.config))
        yield cluster


@pytest.fixture
def own_cluster(tmp_path: Path) -> Iterator[LocalCluster]:
    """A cluster that the test may damage."""
    with start_cluster(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def filesystem(cluster: LocalCluster) -> cep.CepFileSystem:
    return cluster.create_filesystem()


@pytest.fixture(scope="session")
def content() -> bytes:
    return random.Random(1).randbytes(3_000_001)


@pytest.fixture(scope="session")
def url(cluster: LocalCluster, content: bytes) -> str:
    """A file with `content`, of which each node holds one third."""
    return f"cep://{cluster.publish_thirds('a', content)}/a"
