"""The alias `NAME@latest` in the client, in the filesystem and in datasets."""

import pickle
import subprocess
import sys
import uuid
from collections.abc import Callable
from datetime import datetime, timedelta, timezone
from pathlib import Path

import fsspec
import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster, run_command, start_cluster

import cep

Sealer = Callable[[str, bytes], str]


@pytest.fixture
def name() -> str:
    return f"run-{uuid.uuid4().hex}"


@pytest.fixture
def seal_version(cluster: LocalCluster, name: str) -> Sealer:
    def seal_version(label: str, content: bytes) -> str:
        client, version = cep.Client(), f"{name}@{label}"
        directory = cluster.write_files({"a": content, "d/b": content[:1]})
        client.publish(version, directory, cluster.get_node_directory(0))
        return client.seal(version).name

    return seal_version


def test_each_call_of_the_client_resolves_the_alias(
    name: str, seal_version: Sealer, tmp_path: Path
) -> None:
    client, url = cep.Client(), f"cep://{name}@latest/a"
    for label, content in [("b", b"first"), ("a", b"second")]:
        version = seal_version(label, content)
        assert client.resolve_url(url) == f"cep://{version}/a"
        assert client.read(url) == b"".join(client.stream(url)) == content
        assert client.stat(url) == client.list_directory(url)[0] == (f"{version}/a", len(content))
        assert cep.read_array(url, 0, "u1", (len(content),), np.s_[:]).tobytes() == content
        download = pickle.loads(pickle.dumps(client.download(url, tmp_path / label)))
        assert (download, download.version) == ((len(content), len(content), 0), version)
    (sealed_at,) = (entry.sealed_at for entry in client.list_versions() if entry.name == version)
    assert sealed_at and abs(datetime.now(timezone.utc) - sealed_at) < timedelta(hours=1)


def test_a_download_updates_its_output(name: str, seal_version: Sealer, tmp_path: Path) -> None:
    for label, content, expected in [("1", b"first", (6, 6, 0)), ("2", b"future", (7, 6, 1))]:
        seal_version(label, content)
        assert cep.Client().download(f"{name}@latest", tmp_path / "out", update=True) == expected
        assert (tmp_path / "out/a").read_bytes() == content


def test_an_unfinished_download_drops_its_removed_version(
    name: str, seal_version: Sealer, tmp_path: Path
) -> None:
    first_version, output = seal_version("1", bytes(4 << 20)), tmp_path / "out"
    command = [sys.executable, "-m", "cep", "get", f"{name}@latest", f"--output={output}"]
    command += ["--download-limit=1kB", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout and any("acknowledged" in line for line in process.stdout)
        process.kill()
    second_version = seal_version("2", b"second")
    run_command("rm", first_version)
    assert cep.Client().download(f"{name}@latest", output, update=True).version == second_version
    assert (output / "a").read_bytes() == b"second"


def test_an_open_file_and_a_listing_keep_their_version(
    filesystem: cep.CepFileSystem, name: str, seal_version: Sealer
) -> None:
    assert filesystem.glob(f"{name}@latest/*") == []
    version = seal_version("1", b"first")
    assert filesystem.find(f"{name}@latest") == [f"{version}/a", f"{version}/d/b"]
    assert filesystem.glob(f"cep://{name}@latest/*/") == [f"{version}/d"]
    files = fsspec.open_files(f"cep://{name}@latest/a*")
    with filesystem.open(f"{name}@latest/a") as file:
        seal_version("2", b"second")
        assert pickle.loads(pickle.dumps(file)).read() == file.read() == b"first"
    with files as (file,):
        assert file.read() == b"first"
    assert filesystem.info(f"{name}@latest/a")["size"] == 6


def test_reads_by_path_refuse_the_alias(
    filesystem: cep.CepFileSystem, name: str, seal_version: Sealer, tmp_path: Path
) -> None:
    version, root = seal_version("1", b"first"), f"{name}@latest"
    reads: list[Callable[[], object]] = [
        lambda: filesystem.cat_file(f"{root}/a"),
        lambda: filesystem.cat_ranges([f"{root}/a"], 0, 1, on_error="raise"),
        lambda: filesystem.get_mapper(root)["absent"],
        lambda: filesystem.get(root, str(tmp_path / "copy"), recursive=True),
        lambda: fsspec.open(f"simplecache::cep://{root}/a").open(),
        lambda: fsspec.open(f"blockcache::cep://{root}/a").open(),
    ]
    for read in reads:
        with pytest.raises(cep.InvalidRequestError, match=f"use {version}"):
            read()
    assert not (tmp_path / "copy").exists()


def test_a_dataset_keeps_its_version(name: str, seal_version: Sealer, tmp_path: Path) -> None:
    url, output = f"cep://{name}@latest/a*", tmp_path / "output"
    readers, datasets = [], []
    for value in (1, 2):
        content = bytes(xr.Dataset({"v": ("x", [value])}).to_netcdf(engine="scipy"))
        version = seal_version(str(value), content)
        readers.append(pickle.dumps(cep.DatasetReader(url)))
        datasets.append(xr.open_dataset(url, engine="cep", chunks={}))
        assert cep.download_dataset(url, output=output, overwrite=True).version == version
        assert cep.open_output(output).v == value
    assert [pickle.loads(reader).read().v.item() for reader in readers] == [1, 2]
    assert (datasets[1] - datasets[0]).v.values == [1]


def test_another_engine_gives_two_versions_different_dask_names(
    name: str, seal_version: Sealer, tmp_path: Path
) -> None:
    path, datasets = tmp_path / "a.nc", []
    for value in (1, 2):
        xr.Dataset({"v": ("x", [value])}).to_netcdf(path, engine="h5netcdf")
        seal_version(str(value), path.read_bytes())
        datasets.append(xr.open_dataset(f"cep://{name}@latest/a", engine="h5netcdf", chunks={}))
    assert (datasets[1] - datasets[0]).v.values == [1]


def test_stored_plan_of_a_complete_download_does_not_resolve_a_name(
    name: str, seal_version: Sealer, tmp_path: Path
) -> None:
    """The unfinished request at the output belongs to another program."""
    url, output = f"cep://{name}@latest/a", tmp_path / "output"

    def seal_value(value: int) -> str:
        dataset = xr.Dataset({"v": ("x", np.full(1 << 20, value, "i4"))})
        return seal_version(str(value), bytes(dataset.to_netcdf(engine="scipy")))

    first_version, versions_glob = seal_value(1), f"{name}@?/a"
    cep.download_dataset(url, isel={"x": 0}, output=output)
    cep.download_dataset(versions_glob, output=tmp_path / "glob")
    command = [sys.executable, "-m", "cep", "get", first_version, "a", f"--output={output}"]
    command += ["--download-limit=1kB", "--json", "--overwrite"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout and any("acknowledged" in line for line in process.stdout)
        process.kill()
    seal_value(2)
    cep.download_dataset(url, isel={"x": 0}, output=output, overwrite=True)
    assert cep.open_output(output).v == 2
    with pytest.raises(cep.InvalidRequestError, match="a download reads one version"):
        cep.download_dataset(versions_glob, output=tmp_path / "glob")


def test_dask_names_follow_the_content(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Two clusters have other content under one name."""
    names = []
    for value in (1, 2):
        with start_cluster(tmp_path / str(value), node_count=1) as cluster:
            monkeypatch.setenv("CEP_CONFIG", str(cluster.config))
            xr.Dataset({"v": ("x", [value])}).to_netcdf(tmp_path / f"{value}.nc")
            url = f"cep://{cluster.publish_files({'a': (tmp_path / f'{value}.nc').read_bytes()})}/a"
            engines = ("cep", "cep", "h5netcdf")
            names += [xr.open_dataset(url, engine=item, chunks={}).v.data.name for item in engines]
    assert (names[0], names[3]) == (names[1], names[4]) and len(set(names)) == 4
