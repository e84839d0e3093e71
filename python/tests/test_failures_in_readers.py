"""No failure reads as a fill value or an absent key, whichever library is above the filesystem.

The failures are injected below the filesystem. These tests also run with zarr-python 2.
"""

import json
import pickle
import subprocess
import sys
import zipfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import fsspec
import numpy as np
import pytest
import xarray as xr
import zarr
from local_cluster import LocalCluster

import cep

ERROR_TYPES = [cep.RetryError, cep.UnavailableError, cep.VersionRemovedError]
LAYERS = ["plain", "simplecache", "filecache", "blockcache", "dir", "reference", "zip"]
ORIGINAL = xr.Dataset({"v": ("x", [1.0, 2.0, np.nan, np.nan])}, attrs={"title": "original"})

pytestmark = pytest.mark.filterwarnings("ignore")


class FailingBinding:
    """Passes `call_limit` calls to `binding`, and fails the following `failure_count` ones."""

    def __init__(
        self, binding: object, error: Exception, call_limit: int, failure_count: int
    ) -> None:
        self._binding, self._error = binding, error
        self._failing_calls = range(call_limit, call_limit + failure_count)
        self._call_count, self.has_failed = 0, False

    def __getattr__(self, name: str) -> Callable[..., object]:
        def call_method(*arguments: object) -> object:
            self._call_count += 1
            if self._call_count - 1 in self._failing_calls:
                self.has_failed = True
                raise self._error
            return getattr(self._binding, name)(*arguments)

        return call_method


@contextmanager
def inject_failure(error: Exception, call_limit: int, failure_count: int) -> Iterator[Any]:
    """Makes all clients share one `FailingBinding`."""
    binding = FailingBinding(cep.Client().binding, error, call_limit, failure_count)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cep.Client, "binding", property(lambda _: binding, lambda *_: None))
        yield binding


def check_each_failure(read: Callable[[], object], error_type: type[Exception]) -> None:
    """Fails each call of the binding in turn. `read` must raise that error, or return the same."""
    expected = read()
    for failure_count in (1, sys.maxsize // 2):
        for call_limit in range(1000):
            with inject_failure(error_type("injected"), call_limit, failure_count) as binding:
                try:
                    assert read() == expected, f"{call_limit=}, {failure_count=}"
                except (KeyError, FileNotFoundError, AssertionError):
                    raise
                except Exception as error:
                    assert has_cause(error, error_type), f"{call_limit=}: {error!r}"
            if not binding.has_failed:
                break
        assert 0 < call_limit < 999


def has_cause(error: BaseException | None, error_type: type[Exception]) -> bool:
    while error is not None and not isinstance(error, error_type):
        error = error.__cause__ or error.__context__
    return error is not None


@pytest.fixture(scope="module")
def version(cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory) -> str:
    """`ORIGINAL` as Zarr, whose second chunk is absent, as an archive of that, and as NetCDF."""
    directory = tmp_path_factory.mktemp("source")
    store = directory / "store"
    ORIGINAL.to_zarr(store, zarr_format=2, consolidated=False, encoding={"v": {"chunks": (2,)}})
    (store / "v" / "1").unlink(missing_ok=True)
    with zipfile.ZipFile(directory / "store.zip", "w") as archive:
        for path in filter(Path.is_file, store.rglob("*")):
            archive.write(path, path.relative_to(directory))
    # Distant attributes and chunks need reads of their own.
    padded = ORIGINAL.assign({f"p{i}": ("y", np.arange(9000.0), {"i": i}) for i in range(3)})
    padded.to_netcdf(directory / "a.nc", encoding={"v": {"chunksizes": (2,), "_FillValue": -1}})
    return cluster.publish_path(directory)


def build_url(layer: str, version: str) -> tuple[str, dict[str, object]]:
    """Returns the URL of the Zarr store behind `layer`, and options that avoid earlier caches."""
    url, uncached = f"cep://{version}/store", {"skip_instance_cache": True}
    if layer == "reference":
        keys = [".zgroup", ".zattrs", "v/.zarray", "v/.zattrs", "v/0"]
        references = {f"store/{key}": [f"{url}/{key}"] for key in keys}
        return "reference://store", {"fo": references, "remote_protocol": "cep", **uncached}
    if layer == "zip":
        return f"zip://store::{url}.zip", {"zip": uncached, "cep": uncached}
    if layer == "dir":
        return f"dir://store::cep://{version}", {}
    return (url, {}) if layer == "plain" else (f"{layer}::{url}", {layer: uncached})


@pytest.mark.parametrize("error_type", ERROR_TYPES)
@pytest.mark.parametrize("layer", LAYERS)
def test_mapper(version: str, layer: str, error_type: type[Exception]) -> None:
    def read_keys() -> object:
        url, options = build_url(layer, version)
        mapper, keys = fsspec.get_mapper(url, **options), ["v/0", "v/1"]
        paths = [f"{mapper.root}/{key}" for key in keys]
        return (
            [key in mapper for key in keys],
            mapper.getitems(keys, on_error="omit"),
            [mapper.get(key) for key in keys],
            mapper.fs.cat(paths, on_error="omit"),
            sorted(mapper),
        )

    assert read_keys()[0] == [True, False]
    check_each_failure(read_keys, error_type)


@pytest.mark.parametrize("error_type", ERROR_TYPES)
@pytest.mark.parametrize("layer", LAYERS)
def test_zarr(version: str, layer: str, error_type: type[Exception]) -> None:
    def read_store() -> str:
        url, options = build_url(layer, version)
        is_async = not zarr.__version__.startswith("2.")
        if layer == "reference" and is_async:
            options |= {"asynchronous": True, "remote_options": {"asynchronous": True}}
        if layer == "dir":
            options = {"cep": {"asynchronous": is_async}}
        dataset = xr.open_zarr(url, storage_options=options, consolidated=False, zarr_format=2)
        return json.dumps(dataset.compute(scheduler="synchronous").to_dict())

    assert read_store() == json.dumps(ORIGINAL.to_dict())
    check_each_failure(read_store, error_type)


@pytest.mark.parametrize("error_type", ERROR_TYPES)
@pytest.mark.parametrize("reader", ["h5netcdf", "dask", "read_dataset"])
def test_netcdf(version: str, reader: str, error_type: type[Exception]) -> None:
    def read_file() -> str:
        url = f"cep://{version}/a.nc"
        if reader == "read_dataset":
            return json.dumps(cep.read_dataset(url).to_dict())
        with fsspec.filesystem("cep").open(url, block_size=1024) as file:
            chunks = {} if reader == "dask" else None
            with xr.open_dataset(file, engine="h5netcdf", chunks=chunks) as dataset:
                return json.dumps(dataset.compute().to_dict())

    check_each_failure(read_file, error_type)


@pytest.mark.parametrize("error_type", ERROR_TYPES)
@pytest.mark.parametrize("layer", [layer for layer in LAYERS if layer != "reference"])
def test_listings(version: str, layer: str, error_type: type[Exception]) -> None:
    """References are left out, since they list their own keys."""

    def list_paths() -> object:
        url, options = build_url(layer, version)
        filesystem, root = fsspec.url_to_fs(url, **options)
        return (
            filesystem.glob(f"{root}/*/0"),
            filesystem.glob(f"{root}/v/0"),
            filesystem.find(root, withdirs=True),
            filesystem.expand_path(f"{root}/v", recursive=True),
            [(path, sorted(files)) for path, _, files in filesystem.walk(root)],
            (filesystem.isdir(f"{root}/v"), filesystem.lexists(f"{root}/v/0")),
            filesystem.cat(f"{root}/v/*"),
        )

    check_each_failure(list_paths, error_type)


def test_failure_during_unpickling_is_raised_by_the_read(version: str) -> None:
    with xr.open_dataset(f"cep://{version}/a.nc", engine="h5netcdf", cache=False) as dataset:
        pickled = pickle.dumps(dataset.v)
    with inject_failure(cep.UnavailableError("injected"), 0, sys.maxsize):
        copies = [variable := pickle.loads(pickled), pickle.loads(pickle.dumps(variable))]
        with pytest.raises(cep.UnavailableError):
            variable.load()
    for copy in copies:
        xr.testing.assert_equal(copy, ORIGINAL.v)


@pytest.mark.parametrize("is_installed_late", [False, True])
def test_only_the_filesystem_under_zarr_2_raises_no_os_error(
    cluster: LocalCluster, tmp_path: Path, is_installed_late: bool
) -> None:
    """The package `zarr` here has the layout of version 2."""
    (tmp_path / "zarr").mkdir()
    (tmp_path / "zarr" / "__init__.py").write_text("__version__ = '2.18.7'")
    (tmp_path / "zarr" / "storage.py").touch()
    program = f"""
import pickle, sys
if {is_installed_late}:
    sys.modules["zarr"] = None
import cep
sys.modules.pop("zarr", None)
for module in ("sys", "zarr"):
    __import__(module)
    for read in (cep.Client().read, cep.CepFileSystem().cat_file):
        try:
            read("absent@v1/a")
        except Exception as error:
            assert "absent@v1" in str(error) == str(pickle.loads(pickle.dumps(error)))
            assert isinstance(error, OSError | RuntimeError)
            print(isinstance(error, OSError), isinstance(error, cep.VersionNotFoundError))
"""
    output = subprocess.check_output([sys.executable, "-c", program], cwd=tmp_path, text=True)
    filesystem_results = ["True True", "False False"] if is_installed_late else ["False True"] * 2
    assert output.splitlines()[1::2] == filesystem_results
    assert output.splitlines()[::2] == ["True True"] * 2


def test_only_a_filesystem_of_the_user_patches_fsspec(version: str) -> None:
    program = f"""
from fsspec.mapping import FSMap
original = FSMap.getitems
import cep, cep.filesystem
cep.read_dataset("cep://{version}/*.nc")
assert FSMap.getitems is original
cep.CepFileSystem()
assert FSMap.getitems.__wrapped__ is original
cep.CepFileSystem(skip_instance_cache=True)
assert FSMap.getitems.__wrapped__ is original
"""
    subprocess.run([sys.executable, "-c", program], check=True)


@pytest.mark.parametrize("error_type", [cep.RetryError, cep.UnavailableError])
def test_ranges_survive_pickling(error_type: type[cep.RetryError]) -> None:
    ranges = [("a", 1, 2, "unreachable")]
    error = pickle.loads(pickle.dumps(error_type("message", ranges)))
    assert isinstance(error, error_type) and isinstance(error, OSError)
    assert type(error).__name__ == error_type.__name__
    assert (str(error), error.ranges) == ("message", ranges)
