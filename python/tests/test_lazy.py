"""The engine of xarray, and readers in threads, in other processes and in files."""

import gzip
import json
import multiprocessing
import os
import pickle
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from operator import methodcaller
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import distributed
import netCDF4
import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster, run_command
from test_failures_in_readers import check_each_failure, inject_failure

import cep
from cep._storage import ClusterStorage

ORIGINAL = xr.Dataset(
    {"v": (("time", "lat", "lon"), np.random.default_rng(1).random((6, 90, 180)), {"units": "K"})},
    {
        "time": xr.date_range("2020-01-01", periods=6, calendar="noleap", use_cftime=True),
        "lat": np.arange(-89.0, 90, 2),
        "lon": np.arange(0.0, 360, 2),
    },
    {"title": "original"},
)
WRITE_OPTIONS: dict[str, dict[str, Any]] = {
    "classic": {"format": "NETCDF3_64BIT"},
    "zlib": {"encoding": {"v": {"zlib": True, "chunksizes": (1, 45, 60)}}},
}

pytestmark = pytest.mark.filterwarnings("ignore")


def write_series(directory: Path, dataset: xr.Dataset = ORIGINAL) -> Path:
    for name, options in WRITE_OPTIONS.items():
        for index in range(3):
            part = dataset.isel(time=slice(2 * index, 2 * index + 2))
            part.to_netcdf(directory / f"{name}-{index}.nc", **options)
    return directory


@pytest.fixture(scope="module")
def source(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return write_series(tmp_path_factory.mktemp("series"))


@pytest.fixture(scope="module")
def version(cluster: LocalCluster, source: Path) -> str:
    return cluster.publish_path(source)


@pytest.fixture
def requests(monkeypatch: pytest.MonkeyPatch) -> list[list[Any]]:
    """The reads of each request for values."""
    recorded, read_many = [], ClusterStorage.read_many

    async def record_reads(storage: ClusterStorage, reads: list[Any]) -> object:
        if any(read.patterns for read in reads):
            recorded.append(reads)
        return await read_many(storage, reads)

    monkeypatch.setattr(ClusterStorage, "read_many", record_reads)
    return recorded


@pytest.mark.parametrize(
    ("name", "chunks"),
    [("classic", ((2,) * 3, (90,), (180,))), ("zlib", ((1,) * 6, (45,) * 2, (60,) * 3))],
)
def test_engine_reads_only_computed_chunks(
    version: str, requests: list[list[Any]], name: str, chunks: object
) -> None:
    with xr.open_dataset(f"cep://{version}/{name}-*.nc", engine="cep", chunks={}) as dataset:
        assert dataset.v.chunks == chunks
        lengths = [item[1] for reads in requests for read in reads for item in read.patterns]
        assert sum(lengths) <= 3 * sum(item.nbytes for item in ORIGINAL.coords.values())
        requests.clear()
        xr.testing.assert_identical(dataset.v[3, :9, :9], ORIGINAL.v[3, :9, :9])
        assert {read.url for reads in requests for read in reads} == {f"{version}/{name}-1.nc"}
        xr.testing.assert_identical(dataset, ORIGINAL)


def test_engine_takes_the_arguments_of_read_dataset(version: str) -> None:
    urls = [f"{version}/zlib-{index}.nc" for index in (2, 0)]
    options = {"concat_dim": "time", "sel": {"lon": slice(340, 20)}}
    dataset = xr.open_dataset(urls, engine="cep", chunks={}, **options)
    assert dataset.v.chunks[2] == (10, 11)
    xr.testing.assert_identical(dataset, cep.read_dataset(urls, **options))
    undecoded = xr.open_dataset(f"cep://{version}/zlib-0.nc", engine="cep", decode_cf=False)
    assert undecoded.time.values.tolist() == [0, 1]
    with pytest.raises(TypeError, match="decode_times is an argument of the DatasetReader"):
        xr.open_dataset(cep.DatasetReader(urls), engine="cep", decode_times=False)


def test_dask_tells_the_readers_of_two_versions_apart(
    cluster: LocalCluster, version: str, tmp_path: Path
) -> None:
    other = cluster.publish_path(write_series(tmp_path, ORIGINAL * 2))
    readers = [cep.DatasetReader(f"{name}/classic-*.nc") for name in (other, version)]
    left, right = (xr.open_dataset(reader, engine="cep", chunks={}) for reader in readers)
    xr.testing.assert_equal(left - right, ORIGINAL)


def test_reader_lists_its_variables(version: str) -> None:
    with cep.DatasetReader(f"{version}/zlib-*.nc") as reader:
        assert (reader.data_vars, reader.attrs) == (["v"], ORIGINAL.attrs)
        assert reader.sizes == dict(ORIGINAL.sizes)
        assert reader.variables.keys() == ORIGINAL.variables.keys()
        variable = reader.variables["v"]
        assert (variable.dims, variable.shape) == (ORIGINAL.v.dims, ORIGINAL.v.shape)
        assert (variable.dtype, variable.attrs) == (np.float64, {"units": "K"})


@pytest.mark.parametrize("pattern", ["zlib-*", "zlib-0", "classic-*"])
def test_threads_share_a_reader(version: str, pattern: str) -> None:
    selections = [{"time": index % 2, "lat": slice(index, index + 40)} for index in range(48)]
    interval = sys.getswitchinterval()
    reader = cep.DatasetReader(f"{version}/{pattern}.nc")
    try:
        sys.setswitchinterval(1e-5)
        for item in (reader, pickle.loads(pickle.dumps(reader))):
            with ThreadPoolExecutor(8) as executor:
                futures = [executor.submit(item.read, isel=isel) for isel in selections]
            for future, isel in zip(futures, selections, strict=True):
                xr.testing.assert_identical(future.result(), ORIGINAL.isel(isel))
    finally:
        sys.setswitchinterval(interval)


def test_spawned_process_uses_a_reader(version: str) -> None:
    reader, context = (
        cep.DatasetReader(f"{version}/zlib-*.nc"),
        multiprocessing.get_context("spawn"),
    )
    with ProcessPoolExecutor(1, context) as executor:
        result = executor.submit(methodcaller("read", isel={"time": 4}), reader).result()
    xr.testing.assert_identical(result, ORIGINAL.isel(time=4))


@pytest.mark.parametrize("name", WRITE_OPTIONS)
def test_patches_and_points_take_one_request(
    version: str, requests: list[list[Any]], name: str
) -> None:
    reader = cep.DatasetReader(f"{version}/{name}-*.nc")
    patches = [{"time": i % 2 * 5, "lat": slice(i, i + 8), "lon": slice(8)} for i in range(20)]
    requests.clear()
    for result, patch in zip(reader.read_batch("v", isel=patches), patches, strict=True):
        xr.testing.assert_identical(result, ORIGINAL.isel(patch))
    assert list(map(len, requests)) == [20 if name == "classic" else 2]

    track = xr.Dataset(
        {"lat": ("point", [-80.2, 0.4, 80]), "lon": ("point", [1.2, 130, 350.6])},
        {"point": ["a", "b", "c"]},
    ).assign(time=("point", ORIGINAL.time.values[[0, 0, 3]]))
    requests.clear()
    result = reader.read(sel=dict(track.data_vars), method="nearest")
    xr.testing.assert_identical(result, ORIGINAL.sel(dict(track.data_vars), method="nearest"))
    [reads] = requests
    assert [len(read.patterns) for read in reads] == [1] * 3
    assert name != "classic" or [read.patterns[0][1:] for read in reads] == [[8]] * 3


def test_invalid_batches(version: str) -> None:
    reader = cep.DatasetReader(f"{version}/classic-*.nc")
    assert reader.read_batch(isel=[]) == []
    with pytest.raises(TypeError, match="a list with one mapping"):
        reader.read_batch(isel={"time": 0})
    with pytest.raises(ValueError, match="sel has 1 items, but isel has 2"):
        reader.read_batch(sel=[{}], isel=[{}, {}])
    with pytest.raises(ValueError, match="is a mask"):
        reader.read(isel={"time": xr.DataArray([True] * 6, dims="point")})
    with pytest.raises(ValueError, match="exceeds this machine's memory"):
        reader.read(isel={name: xr.DataArray([0] * 10**5, dims=name * 2) for name in reader.sizes})


def test_saved_reader_opens_only_the_files_that_it_reads(
    version: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    original = cep.DatasetReader(f"{version}/zlib-*.nc")
    original.save(tmp_path / "saved")
    original.save(tmp_path / "saved")
    get_size = Mock(wraps=ClusterStorage.get_size)
    monkeypatch.setattr(ClusterStorage, "get_size", lambda *arguments: get_size(*arguments))
    reader = cep.DatasetReader.load(tmp_path / "saved")
    np.testing.assert_equal(reader.variables, original.variables)
    assert not get_size.called
    xr.testing.assert_identical(reader.read(isel={"time": 5}), ORIGINAL.isel(time=5))
    assert {call.args[1] for call in get_size.call_args_list} == {f"{version}/zlib-2.nc"}


def test_saved_reader_keeps_unusual_types(cluster: LocalCluster, tmp_path: Path) -> None:
    with netCDF4.Dataset(tmp_path / "a.nc", "w") as file:
        for name in ("name", "lag"):
            file.createDimension(name, 2)
        file.createVariable("name", str, ["name"])[:] = np.array(["é", "b"], object)
        file.createVariable("lag", "i4", ["lag"]).setncatts(
            {"units": "hours", "range": [0, np.inf]}
        )
        file["lag"][:] = [0, 6]
        kind = file.createEnumType("u1", "kind", {"land": 0, "sea": 1})
        file.createVariable("mask", kind, ["name"], fill_value=0)[:] = [1, 0]
        pair = file.createCompoundType(np.dtype([("a", "i2"), ("b", "f8", 2)]), "pair")
        file.createVariable("pairs", pair, ["lag"])[:] = np.ones(2, pair.dtype)
        file.setncattr_string("names", ["a", "b"])
    options = {"decode_timedelta": xr.coders.CFTimedeltaCoder("s"), "mask_and_scale": False}
    original = cep.DatasetReader(f"{cluster.publish_path(tmp_path)}/a.nc", **options)
    original.save(tmp_path / "saved")
    reader = cep.DatasetReader.load(tmp_path / "saved")
    xr.testing.assert_identical(reader.read(sel={"name": "é"}), original.read(sel={"name": "é"}))
    np.testing.assert_equal(reader.variables, original.variables)
    assert reader.variables["mask"].encoding["dtype"].metadata["enum"] == {"land": 0, "sea": 1}


def test_saved_reader_keeps_its_refusals(cluster: LocalCluster, tmp_path: Path) -> None:
    files = {
        name: bytes(xr.Dataset({name: ("time", [1.0])}).to_netcdf(engine="scipy")) for name in "uv"
    }
    cep.DatasetReader(f"{cluster.publish_files(files)}/*", concat_dim="time").save(tmp_path / "a")
    reader = cep.DatasetReader.load(tmp_path / "a")
    assert reader.read("u").u.values.tolist() == [1]
    with pytest.raises(cep.InvalidRequestError, match="no coordinate or time confirms one step"):
        reader.read()


def test_saved_reader_is_bound_to_the_digest(
    cluster: LocalCluster, own_cluster: LocalCluster, source: Path, tmp_path: Path
) -> None:
    changed = write_series(tmp_path, ORIGINAL + 1) / "classic-0.nc"
    for name, path in {"same@v1": source / "classic-0.nc", "other@v1": changed}.items():
        for target, content in ((cluster, source / "classic-0.nc"), (own_cluster, path)):
            target.client.publish(name, content, target.get_node_directory(0))
            target.client.seal(name)
        cep.DatasetReader(f"{name}/classic-0.nc").save(tmp_path / name)
    reader = cep.DatasetReader.load(tmp_path / "same@v1", config=own_cluster.config)
    xr.testing.assert_identical(reader.read(), ORIGINAL.isel(time=[0, 1]))
    with pytest.raises(cep.InvalidRequestError, match="other@v1 has the digest"):
        cep.DatasetReader.load(tmp_path / "other@v1", config=own_cluster.config)
    run_command("rm", "same@v1")
    with pytest.raises(cep.VersionRemovedError):
        cep.DatasetReader.load(tmp_path / "same@v1", storage_options={"skip_instance_cache": True})


def replace_field(name: str, value: object) -> Callable[[bytes], bytes]:
    def modify(content: bytes) -> bytes:
        fields = json.loads(gzip.decompress(content)) | {name: value}
        return gzip.compress(json.dumps(fields).encode())

    return modify


@pytest.mark.parametrize(
    ("modify", "message"),
    [
        (lambda content: b"", "is damaged"),
        (lambda content: content[:-1], "is damaged"),
        (lambda content: content[:300] + bytes([content[300] ^ 1]) + content[301:], "is damaged"),
        (lambda content: pickle.dumps(ORIGINAL), "was not written by DatasetReader.save"),
        (replace_field("cep_reader", 3), "has format 3; this release reads formats 1 to 2"),
        (replace_field("digests", ["dict"]), "its digests are not those of its URLs"),
        (replace_field("tables", ["list"]), "is damaged"),
        (replace_field("attrs", ["coder", "open"]), "is not an encoded value"),
        (
            replace_field("attrs", ["array", ["dtype", "O", None], [1], ["bytes", "A" * 11 + "="]]),
            "is damaged",
        ),
    ],
)
def test_damaged_file_is_refused(
    version: str, tmp_path: Path, modify: Callable[[bytes], bytes], message: str
) -> None:
    cep.DatasetReader(f"{version}/classic-*.nc").save(path := tmp_path / "saved")
    path.write_bytes(modify(path.read_bytes()))
    with pytest.raises(cep.InvalidRequestError, match=message):
        cep.DatasetReader.load(path)


def test_save_replaces_no_file_of_the_user(version: str, tmp_path: Path) -> None:
    (path := tmp_path / "notes").write_text("notes")
    with pytest.raises(cep.InvalidRequestError, match="was not written by"):
        cep.DatasetReader(f"{version}/classic-0.nc").save(path)
    assert path.read_text() == "notes"


@pytest.mark.parametrize("name", WRITE_OPTIONS)
def test_no_failure_reads_as_a_fill_value(version: str, name: str) -> None:
    def read_values() -> bytes:
        with xr.open_dataset(f"cep://{version}/{name}-*.nc", engine="cep", chunks={}) as dataset:
            copy = pickle.loads(pickle.dumps(dataset.v[2, :9, :9]))
            return copy.compute(scheduler="synchronous").values.tobytes()

    check_each_failure(read_values, cep.UnavailableError)


def test_unpickling_reads_nothing(version: str) -> None:
    pickled = pickle.dumps(xr.open_dataset(f"cep://{version}/zlib-*.nc", engine="cep", chunks={}))
    with inject_failure(cep.UnavailableError("injected"), 0, sys.maxsize) as binding:
        dataset = pickle.loads(pickled)
    assert not binding.has_failed
    xr.testing.assert_identical(dataset, ORIGINAL)


def test_lost_file_raises_in_each_scheduler(
    cluster: LocalCluster, own_cluster: LocalCluster, tmp_path: Path
) -> None:
    """The file is deleted before a node of `own_cluster` has opened it."""
    (source := tmp_path / "source").mkdir()
    write_series(source)
    for target in (cluster, own_cluster):
        target.client.publish("lost@v1", source, target.get_node_directory(0))
        target.client.seal("lost@v1")
    cep.DatasetReader("lost@v1/zlib-*.nc").save(tmp_path / "saved")
    (source / "zlib-1.nc").unlink()
    reader = cep.DatasetReader.load(tmp_path / "saved", config=own_cluster.config)
    dataset = xr.open_dataset(reader, engine="cep", chunks={"time": 2, "lat": -1, "lon": -1})
    options = {"n_workers": 1, "host": "127.0.0.1", "dashboard_address": "127.0.0.1:0"}

    def check_scheduler(scheduler: object) -> None:
        with pytest.raises(cep.UnavailableError, match=r"zlib-1\.nc"):
            dataset.v.mean().compute(scheduler=scheduler, num_workers=1)

    with distributed.Client(**options, set_as_default=False) as client:
        workers = client.run(os.getpid)
        with ThreadPoolExecutor() as executor:
            list(executor.map(check_scheduler, ["threads", "processes", client]))
        assert client.run(os.getpid) == workers
        xr.testing.assert_identical(dataset.v[:2].compute(scheduler=client), ORIGINAL.v[:2])
