"""Random files, selections and decoding options, compared with xarray on the local file.

`CEP_TEST_SEEDS=START:STOP` selects other seeds.
"""

import os
import random
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster
from random_datasets import (
    WRITERS,
    build_dataset,
    choose_decode_options,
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
        result["covariance"] = xr.Variable(["depth"] * values.ndim, values)
    return result


def assert_same(result: xr.Dataset, expected: xr.Dataset) -> None:
    xr.testing.assert_identical(result, expected)
    for name, variable in expected.variables.items():
        if variable.dtype.kind not in "OUT":
            assert result.variables[name].dtype == variable.dtype.newbyteorder("="), name


@pytest.mark.parametrize("seed", SEEDS)
def test_one_file(
    cluster: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    generator, file_format = random.Random(seed), FORMATS[seed % len(FORMATS)]
    has_groups = file_format in ("NETCDF4", "h5netcdf", "zarr2", "zarr3")
    group = generator.choice([None, None, "ocean/monthly"]) if has_groups else None
    path = tmp_path / "dataset"
    WRITERS[file_format](generator, build_dataset(generator, file_format), path, group)
    url = f"cep://{cluster.publish_path(tmp_path)}/{path.name}"
    options = choose_decode_options(generator)
    print(file_format, options)
    original = load_local_file(path, group, options)

    with cep.DatasetReader(url, group=group, **options) as reader:
        assert_same(reader.read(), original)
        for index in range(SELECTION_COUNT):
            if index == SELECTION_COUNT - 1:
                monkeypatch.setattr(_tiles, "_MAX_UNDIVIDED_BYTES", 0)
            selection = choose_selection(generator, original)
            print(selection)
            assert_same(reader.read(**selection), select_with_xarray(original, selection))
