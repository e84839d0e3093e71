"""An ocean snapshot in each supported format, and optional real model output."""

import warnings
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

REAL_DATA_DIRECTORY = Path(__file__).parents[3] / "shared" / "data"


def get_real_file(name: str) -> Path:
    """Returns a file of real model output, or skips the test if there is none."""
    path = REAL_DATA_DIRECTORY / name
    if not path.exists():
        pytest.skip(f"{path} does not exist")
    return path


def build_snapshot(depth_count: int, spacing_degrees: float) -> xr.Dataset:
    """Returns a global snapshot with land, a packed variable, and variables that are not fields."""
    coordinates = {
        "time": np.array(["2015-01-01", "2015-01-02"], "datetime64[ns]"),
        "depth": np.linspace(0, 400, depth_count),
        "lat": np.arange(-90 + spacing_degrees / 2, 90, spacing_degrees),
        "lon": np.arange(spacing_degrees / 2, 360, spacing_degrees, dtype="f4"),
    }
    shape = [len(values) for values in coordinates.values()]
    generator = np.random.default_rng(6)
    thetao, so = generator.random((2, *shape), "f4")
    thetao[..., : shape[2] // 4, : shape[3] // 4] = np.nan
    variables = {
        "thetao": (list(coordinates), thetao, {"units": "°C"}),
        "so": (list(coordinates), so),
        "zos": (("time", "lat", "lon"), thetao[:, 0].astype("f8")),
        "flag": (("time", "depth"), generator.integers(9, size=shape[:2], dtype="i1")),
        "label": ("time", np.array(["first", "second"], object)),
        "gravity": 9.81,
    }
    dataset = xr.Dataset(variables, coordinates, {"title": "snapshot"})
    dataset.zos.encoding = {"dtype": "i2", "scale_factor": 0.001, "_FillValue": -1}
    return dataset


def write_netcdf(dataset: xr.Dataset, path: Path, **options: object) -> None:
    dataset.to_netcdf(path, engine="netcdf4", **options)


def write_zarr(dataset: xr.Dataset, path: Path, **options: object) -> None:
    with warnings.catch_warnings():
        # zarr warns that consolidated metadata is not part of format 3.
        warnings.simplefilter("ignore")
        dataset.to_zarr(path, **options)


def encode_fields(**encoding: object) -> dict[str, dict[str, object]]:
    return {"thetao": encoding, "so": encoding}


CHUNK_SHAPE = (1, 2, 20, 25)
WRITERS: dict[str, Callable[[xr.Dataset, Path], None]] = {
    "classic.nc": partial(write_netcdf, format="NETCDF3_CLASSIC"),
    "records.nc": partial(write_netcdf, format="NETCDF3_64BIT", unlimited_dims=["time"]),
    "contiguous.nc": write_netcdf,
    "chunked.nc": partial(write_netcdf, unlimited_dims=["time"]),
    "zlib.nc": partial(write_netcdf, encoding=encode_fields(zlib=True, chunksizes=CHUNK_SHAPE)),
    "v2.zarr": partial(write_zarr, zarr_format=2, encoding=encode_fields(chunks=CHUNK_SHAPE)),
    "v3.zarr": partial(write_zarr, consolidated=False, encoding=encode_fields(chunks=CHUNK_SHAPE)),
    "sharded.zarr": partial(
        write_zarr, encoding=encode_fields(chunks=CHUNK_SHAPE, shards=(1, 4, 40, 100))
    ),
}
