"""Random files, selections and decoding options, compared with xarray on the local file.

`CEP_TEST_SEEDS=START:STOP` selects other seeds.
"""

import itertools
import math
import os
import pickle
import random
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster
from random_coordinates import (
    LENGTH,
    build_coordinate,
    choose_slice,
    convert_slice,
    find_expected_positions,
)
from random_datasets import (
    DIMENSIONS,
    WRITERS,
    build_dataset,
    choose_decode_options,
    choose_position,
    choose_selection,
)
from random_series import build_series

import cep
from cep import _storage, _strided, _tiles

SEEDS = range(*map(int, os.environ.get("CEP_TEST_SEEDS", "0:72").split(":")))
FORMATS = [*WRITERS, "NETCDF4", "NETCDF4", "zarr3"]
SELECTION_COUNT = 5

pytestmark = pytest.mark.filterwarnings("ignore")


def load_local_file(path: Path, group: str | None, options: dict[str, Any]) -> xr.Dataset:
    engine = "zarr" if path.is_dir() else "netcdf4"
    return xr.load_dataset(path, engine=engine, group=group, **options)


def select_variables(dataset: xr.Dataset, names: list[str], indexers: dict[str, Any]) -> xr.Dataset:
    """Returns `dataset[names]`, with each index that `indexers` turn into a scalar."""
    scalars = [name for name in dataset.xindexes if is_scalar(indexers.get(name, slice(None)))]
    return dataset[names].assign_coords({name: dataset.variables[name] for name in scalars})


def is_scalar(indexer: object) -> bool:
    return not isinstance(indexer, slice) and np.ndim(indexer) == 0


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
        dataset = select_variables(dataset, selection["variables"], indexers)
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


def choose_points(generator: random.Random, dataset: xr.Dataset) -> dict[str, object]:
    """Returns indexers for `isel`, of which some have dimensions in common."""
    lengths, indexers = {"a": generator.choice([0, 1, 4, 9]), "b": 2}, {}
    for name, length in dataset.sizes.items():
        if generator.random() < 0.6:
            dimensions = generator.choice(["a", "a", "a", "ab", "ba", "b"])
            shape = [lengths[dimension] for dimension in dimensions]
            values = generator.choices(range(-length, length), k=math.prod(shape))
            indexers[name] = xr.DataArray(np.array(values, int).reshape(shape), dims=[*dimensions])
        elif generator.random() < 0.5:
            indexers[name] = choose_position(generator, length, margin=0)
    return indexers


def check_copy(generator: random.Random, reader: cep.DatasetReader, original: xr.Dataset) -> None:
    """Compares the engine and a batch of pointwise reads of `reader` with `original`."""
    selection = choose_selection(generator, original)
    print(selection)
    lazy = pickle.loads(pickle.dumps(xr.open_dataset(reader, engine="cep", **selection)))
    assert_same(lazy.load(), select_with_xarray(original, selection))
    original = original.drop_vars("covariance", errors="ignore")
    names, batch = list(original.data_vars), [choose_points(generator, original) for _ in range(2)]
    print(batch)
    for result, indexers in zip(reader.read_batch(names, isel=batch), batch, strict=True):
        expected = select_variables(original, names, indexers)
        assert_same(result, expected.isel(indexers, missing_dims="ignore"))
    field = xr.open_dataset(reader, engine="cep", variables="field").field.variable
    if all(np.size(item) for item in batch[0].values()):
        key = {name: getattr(item, "variable", item) for name, item in batch[0].items()}
        selected = (item.isel(key, "ignore").T for item in (field, original.field.variable))
        xr.testing.assert_identical(*selected)


def check_selections(
    generator: random.Random, url: object, original: xr.Dataset, output: Path, **options: object
) -> None:
    """Compares reads and a download of `url` with `original`."""
    with cep.DatasetReader(url, **options) as reader, pytest.MonkeyPatch.context() as patch:
        assert_same(reader.read(), original)
        for index in range(SELECTION_COUNT):
            if index == SELECTION_COUNT - 1:
                patch.setattr(_tiles, "_MAX_UNDIVIDED_BYTES", 0)
            if index == SELECTION_COUNT - 2:
                patch.setattr(_strided, "MAX_REQUEST_PATTERN_COUNT", 1)
                patch.setattr(_storage, "MAX_REQUEST_PATTERN_COUNT", 50)
            selection = choose_selection(generator, original)
            print(selection)
            expected = select_with_xarray(original, selection)
            assert_same(reader.read(**selection), expected)
        own_generator = random.Random(str(generator.getstate()))
        if own_generator.random() < 0.4:
            reader.save(output.with_name("saved"))
            patch.undo()
            check_copy(own_generator, cep.DatasetReader.load(output.with_name("saved")), original)

    cep.download_dataset(url, output=output, **selection, **options)
    with cep.open_output(output) as dataset:
        for _ in range(SELECTION_COUNT):
            name = generator.choice(list(expected.variables))
            lazy, loaded = dataset.variables[name], expected.variables[name]
            if name != "covariance" and loaded.size:
                key = tuple(choose_position(generator, length) for length in loaded.shape)
                print(name, key)
                xr.testing.assert_equal(lazy[key], loaded[key])
        assert_same(dataset.load(), expected)
    with cep.open_output(output) as dataset:
        for name, variable in expected.data_vars.variables.items():
            if variable.dtype.kind == "f" and variable.ndim and name != "covariance":
                is_assigned_directly = generator.random() < 0.5
                for target in (dataset.variables[name], variable):
                    (target if is_assigned_directly else target.values)[:1] = np.nan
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


@pytest.mark.parametrize("seed", SEEDS)
def test_slices_of_coordinates(cluster: LocalCluster, tmp_path: Path, seed: int) -> None:
    """The coordinate may lack an index, have any order and fill values, and span two files."""
    generator = random.Random(seed)
    coordinate = build_coordinate(generator)
    [dimension], options = coordinate.stored.dims, coordinate.decode_options
    encoded = xr.Dataset({"position": (dimension, np.arange(LENGTH))}, {"c": coordinate.stored})
    (tmp_path / "source").mkdir()
    for name, part in {"whole": slice(None), "part-2": slice(5), "part-10": slice(5, None)}.items():
        WRITERS["scipy"](
            generator, encoded.isel({dimension: part}), tmp_path / "source" / name, None
        )
    local = load_local_file(tmp_path / "source" / "whole", None, options)
    url = f"{cluster.publish_path(tmp_path / 'source')}/whole"
    if generator.random() < 0.4:
        url, options = url.replace("whole", "part-*"), options | {"concat_dim": dimension}
    print(coordinate, url)
    with cep.DatasetReader(url, **options) as reader:
        for index in range(30):
            label = choose_slice(generator, coordinate)
            expected = find_expected_positions(local, coordinate, label)
            sel = {"c": convert_slice(label, coordinate)}
            print(sel)
            if expected is None:
                with pytest.raises(cep.InvalidRequestError, match="; pass "):
                    reader.read(sel=sel)
                continue
            assert_same(reader.read(sel=sel), local.isel({dimension: expected}))
            if index == 0:
                cep.download_dataset(url, sel=sel, output=tmp_path / "output", **options)
                assert cep.open_output(tmp_path / "output").position.values.tolist() == expected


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


@pytest.mark.parametrize("seed", SEEDS[::3])
def test_concatenated_files(cluster: LocalCluster, tmp_path: Path, seed: int) -> None:
    """Each step has its own length, division into variables, and auxiliary time coordinate."""
    generator, values = random.Random(seed), np.random.default_rng(seed).random
    dimensions = ("time", "y", "x")
    original = xr.Dataset(
        {name: (dimensions, values((6, 2, 4))) for name in "uvw"} | {"step": ("time", values(6))},
        {
            "x": np.arange(4.0),
            "center": ("time", values(6)),
            "nav_lat": (("y", "x"), values((2, 4))),
        },
    )
    original = original.drop_vars(generator.choice([[], ["center"]]))
    share_index = None if "center" in original else "step"
    bounds = sorted({0, 6, *generator.choices(range(6), k=3)})
    columns = generator.choice([[slice(4)], [slice(2), slice(2, 4)], [slice(3), slice(2, 4)]])
    groups = generator.choice([["uvw"], ["uv", "w"], ["u", "v", "w"]])
    first_time_of_u = generator.choice(bounds[:-1]) if len(groups[0]) > 1 else 0
    (tmp_path / "source").mkdir()
    parts = list(itertools.product(itertools.pairwise(bounds), columns, groups))
    if generator.random() < 0.5:
        parts.sort(key=lambda part: (part[2], part[1].stop))
    for index, ((start, end), column, group) in enumerate(parts):
        names = [name for name in group if name != "u" or start >= first_time_of_u]
        dataset = original[[*names, "step"]].isel(time=slice(start, end), x=column)
        dataset.to_netcdf(tmp_path / "source" / f"{index}.nc", engine="scipy")
    version = cluster.publish_path(tmp_path / "source")
    url = generator.choice([f"{version}/*", [f"{version}/{i}.nc" for i in range(len(parts))]])
    for index, (names, start) in enumerate([(["v", "w"], 0), (["u", "step"], first_time_of_u)]):
        options = {"isel": {"time": slice(start, None)}, "concat_dim": "time"}
        options["share_index"] = share_index
        expected = original[names].isel(options["isel"])
        assert_same(cep.read_dataset(url, names, **options), expected)
        cep.download_dataset(url, names, output=tmp_path / str(index), **options)
        assert_same(cep.open_output(tmp_path / str(index)).load(), expected)


@pytest.mark.parametrize("seed", [*SEEDS[::3], 96, 820, 977, 1234, 1270])
@pytest.mark.parametrize("share_index", [None, True])
def test_incomplete_series(cluster: LocalCluster, seed: int, share_index: bool | None) -> None:
    """Each value has the index of its step, or that of xarray's concatenation of some files.

    Those are all files, unless the caller says that they share indexes.
    """
    files, original = build_series(random.Random(seed))
    contents = {str(i): bytes(file.to_netcdf(engine="scipy")) for i, file in enumerate(files)}
    try:
        reader = cep.DatasetReader(
            f"{cluster.publish_files(contents)}/*", concat_dim="time", share_index=share_index
        )
    except cep.InvalidRequestError as error:
        assert "ambiguous" in str(error) or "differ" in str(error)
        return
    results, columns, length = {}, (0, 4, 5, 8), reader._combined.dataset.sizes["time"]
    with reader:
        for index, name, x in itertools.product(range(length), original, columns):
            with suppress(cep.InvalidRequestError, KeyError):
                subset = reader.read(name, isel={"time": index}, sel={"x": x})
                results[index, name, x] = subset[name]
    is_labeled = "time" in files[0].coords
    has_original_steps = (is_labeled or length == original.sizes["time"]) and all(
        result == original[name].values[int(result.time) if is_labeled else index, 0, x]
        for (index, name, x), result in results.items()
    )
    if is_labeled or has_original_steps:
        assert has_original_steps
        return
    sequences = [
        [file for file in files if name in file and (x is None or x in file.x)]
        for name, x in itertools.product([*original, "step", "mask"], [None, *columns])
    ]
    if not share_index:
        sequences = [files]
    for (index, name, x), result in results.items():
        candidates = [sequence[index] for sequence in sequences if len(sequence) == length]
        values = [file[name].sel(x=x).item() for file in candidates if name in file and x in file.x]
        assert result.item() in values, (index, name, x)


@pytest.mark.parametrize("compression", ["zlib", "zstd", "bzip2", None])
@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_result_can_be_written(
    cluster: LocalCluster, tmp_path: Path, compression: str | None, engine: str
) -> None:
    original = xr.Dataset({"v": (("time", "x"), np.arange(600.0).reshape(2, 300))})
    original.v.encoding = {"compression": compression} if compression else {}
    file_format = "NETCDF4" if compression else "NETCDF3_64BIT"
    original.to_netcdf(tmp_path / "a.nc", format=file_format, unlimited_dims=["time"])
    url = f"{cluster.publish_path(tmp_path)}/a.nc"
    for isel, unlimited in (({}, {"time"}), ({"time": 1}, set())):
        cep.read_dataset(url, isel=isel).to_netcdf(tmp_path / "copy.nc", engine=engine)
        copy = xr.load_dataset(tmp_path / "copy.nc")
        assert_same(copy, original.isel(isel))
        assert copy.encoding["unlimited_dims"] == unlimited


@pytest.mark.parametrize("days", [[0, 1, 200_000], [0, 200_000, 1]])
def test_times_beyond_2262(cluster: LocalCluster, tmp_path: Path, days: list[int]) -> None:
    variable = xr.Variable("x", np.array(days, "f8"), {"units": "days since 2000-01-01"})
    xr.Dataset({"date": variable}).to_netcdf(tmp_path / "a.nc")
    url = f"{cluster.publish_path(tmp_path)}/a.nc"
    for index in (slice(None), slice(1), slice(1, None)):
        with xr.open_dataset(tmp_path / "a.nc") as original:
            assert_same(cep.read_dataset(url, isel={"x": index}), original.isel(x=index).load())
