"""The part of fsspec's abstract test suite that applies to a read-only filesystem."""

import os
from collections.abc import Callable
from pathlib import Path

import pytest
from fsspec.implementations.local import LocalFileSystem
from fsspec.tests.abstract import AbstractFixtures, AbstractGetTests
from local_cluster import LocalCluster

import cep

Scenario = Callable[..., str]
ScenarioPublisher = Callable[[Scenario], str]


class TestGet(AbstractGetTests, AbstractFixtures):
    """The suite creates its scenarios through the filesystem; these fixtures publish them."""

    @pytest.fixture
    def fs(self, filesystem: cep.CepFileSystem) -> cep.CepFileSystem:
        return filesystem

    @pytest.fixture
    def fs_path(self, cluster: LocalCluster) -> str:
        return cluster.create_version_name()

    @pytest.fixture
    def fs_join(self) -> Callable[..., str]:
        return lambda *parts: "/".join(parts)

    @pytest.fixture
    def publish_scenario(
        self, cluster: LocalCluster, fs_path: str, tmp_path_factory: pytest.TempPathFactory
    ) -> ScenarioPublisher:
        def publish(create_scenario: Scenario) -> str:
            root = tmp_path_factory.mktemp("scenario")
            source = create_scenario(LocalFileSystem(auto_mkdir=True), os.path.join, str(root))
            cluster.client.publish(fs_path, root, cluster.get_node_directory(0))
            cluster.client.seal(fs_path)
            return f"{fs_path}/{Path(source).relative_to(root)}"

        return publish

    @pytest.fixture
    def fs_bulk_operations_scenario_0(self, publish_scenario: ScenarioPublisher) -> str:
        return publish_scenario(self._bulk_operations_scenario_0)

    @pytest.fixture
    def fs_glob_edge_cases_files(self, publish_scenario: ScenarioPublisher) -> str:
        return publish_scenario(self._glob_edge_cases_files)

    @pytest.fixture
    def fs_dir_and_file_with_same_name_prefix(self, publish_scenario: ScenarioPublisher) -> str:
        return publish_scenario(self._dir_and_file_with_same_name_prefix)

    @pytest.fixture
    def fs_10_files_with_hashed_names(self, publish_scenario: ScenarioPublisher) -> str:
        return publish_scenario(self._10_files_with_hashed_names)

    # This case writes through the filesystem.
    test_get_directory_recursive = None
