"""Random files, selections and decoding options, compared with xarray on the local file.

`CEP_TEST_SEEDS=START:STOP` selects other seeds.
"""

import itertools
import os
import random
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster
from random_datasets import (
    DIMENSIONS,
    WRITERS,
    build_dataset,
    choose_decode_options,
    choose_position,
    choose_selection,
)

import cep
from cep import _tiles

SEEDS = range(*map(int, os.environ.get("CEP_TEST_SEEDS", "0:72").split(":")))
FORMATS = [*WRITERS, "NETCDF4", "NETCDF4", "zarr3"]
SELECTION_COUNT = 5

pytestmark = pytest.mark.filterwarnings("ignore")


def load_local_file(path: Path, group: str | None, options: dict[str, Any]) -> xr.Dataset:
    engine = "zarr" if path.is_dir() else "netcdf4"
    return xr.load_dataset(path, engine=engine, group=group, **options)


def select_with_xarray(dataset: xr.Dataset, selection: dict[str, Any]) -> xr.Dataset:
    """Applies `selection` to a dataset in memory."""
    positions = {
        name: xr.Variable(name, np.arange(length)) for name, length in dataset.sizes.items()
    }
    indexers = {name: positions[name][item].values for name, item in selection["isel"].items()}
    for name, label in selection["sel"].items():
        [dimension] = dataset[name].dims
        locator = xr.DataArray(positions[dimension].values, {name: dataset[name].values})
        method = None if isinstance(label, slice) else selection["method"]
        indexers[dimension] = locator.sel({name: label}, method).values
    if selection["variables"] is not None:
        dataset = dataset[selection["variables"]]
    result = dataset.drop_vars("covariance", errors="ignore").isel(indexers, missing_dims="ignore")
    if "covariance" in dataset:
        # xarray cannot index a repeated dimension.
        index = indexers.get("depth", positions["depth"].values)
        values = dataset.variables["covariance"].values.take(index, 1).take(index, 0)
        result["covariance"] = xr.Variable(
            ["depth"] * values.ndim, values, dataset.variables["covariance"].attrs
        )
    return result


def assert_same(result: xr.Dataset, expected: xr.Dataset) -> None:
    xr.testing.assert_identical(result, expected)
    for name, variable in expected.variables.items():
        if variable.dtype.kind not in "OUT":
            assert result.variables[name].dtype == variable.dtype.newbyteorder("="), name


def check_selections(
    generator: random.Random, url: object, original: xr.Dataset, output: Path, **options: object
) -> None:
    """Compares reads and a download of `url` with `original`."""
    with cep.DatasetReader(url, **options) as reader, pytest.MonkeyPatch.context() as patch:
        assert_same(reader.read(), original)
        for index in range(SELECTION_COUNT):
            if index == SELECTION_COUNT - 1:
                patch.setattr(_tiles, "_MAX_UNDIVIDED_BYTES", 0)
            selection = choose_selection(generator, original)
            print(selection)
            expected = select_with_xarray(original, selection)
            assert_same(reader.read(**selection), expected)

    cep.download_dataset(url, output=output, **selection, **options)
    with cep.open_output(output) as dataset:
        for _ in range(SELECTION_COUNT):
            name = generator.choice(list(expected.variables))
            lazy, loaded = dataset.variables[name], expected.variables[name]
            if name != "covariance" and loaded.size:
                # xarray misreads a reversed slice that starts before a lazy array.
                key = tuple(choose_position(generator, length, 0) for length in loaded.shape)
                print(name, key)
                xr.testing.assert_equal(lazy[key], loaded[key])
        assert_same(dataset.load(), expected)


@pytest.mark.parametrize("seed", SEEDS)
def test_one_file(cluster: LocalCluster, tmp_path: Path, seed: int) -> None:
    generator, file_format = random.Random(seed), FORMATS[seed % len(FORMATS)]
    has_groups = file_format in ("NETCDF4", "h5netcdf", "zarr2", "zarr3")
    group = generator.choice([None, None, "ocean/monthly"]) if has_groups else None
    path = tmp_path / "dataset"
    WRITERS[file_format](generator, build_dataset(generator, file_format), path, group)
    url = f"cep://{cluster.publish_path(tmp_path)}/{path.name}"
    options = choose_decode_options(generator)
    print(file_format, options)
    original = load_local_file(path, group, options)
    check_selections(generator, url, original, tmp_path / "output", group=group, **options)


@pytest.mark.parametrize("seed", SEEDS[::3])
def test_tiles_in_several_files(cluster: LocalCluster, tmp_path: Path, seed: int) -> None:
    """Each tile has its own format and epoch of time, and may overlap its neighbors."""
    generator = random.Random(seed)
    encoded = build_dataset(generator, "scipy").drop_vars(["code", "covariance"], errors="ignore")
    WRITERS["scipy"](generator, encoded, tmp_path / "whole", None)
    slices = []
    for name in DIMENSIONS[:3]:
        length, overlap = encoded.sizes[name], generator.choice([0, 0, 1])
        bounds = sorted({0, generator.randrange(length), length})
        slices.append([slice(start, end + overlap) for start, end in itertools.pairwise(bounds)])
    tiles = list(itertools.product(*slices))
    (tmp_path / "tiles").mkdir()
    for index, tile in enumerate(generator.sample(tiles, len(tiles))):
        dataset = encoded.isel(dict(zip(DIMENSIONS, tile, strict=False)))
        day = generator.randint(1, 9)
        for name in {"time", "time_bounds", "center"} & {*dataset.variables}:
            variable = dataset.variables[name]
            attributes = {**variable.attrs, "units": f"days since 2020-01-0{day}"}
            attributes = attributes if "units" in variable.attrs else {}
            dataset[name] = xr.Variable(variable.dims, variable.values - (day - 1), attributes)
        write = WRITERS[generator.choice(["scipy", "h5netcdf"])]
        write(generator, dataset, tmp_path / "tiles" / f"{index}.nc", None)
    url = f"cep://{cluster.publish_path(tmp_path / 'tiles')}/*.nc"
    original = load_local_file(tmp_path / "whole", None, {})
    # The direction of a coordinate is unknown if each file has only one of its values.
    if all(part.stop - part.start == 1 for part in slices[2]):
        original = original.sortby("lat")
    check_selections(generator, url, original, tmp_path / "output")
