"""Series of files with one structure, whose strings, attributes and packing differ."""

import random
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster
from test_differential import SEEDS
from test_lazy import replace_field

import cep

pytestmark = pytest.mark.filterwarnings("ignore")
FILE_COUNT, LENGTH = 3, 4


def write_series(generator: random.Random, directory: Path) -> list[Path]:
    """Writes consecutive parts of the coordinate `z`, each with its own range and packing."""
    dtype, range_style = generator.choice(["f8", "i2", "i4"]), generator.randrange(3)
    has_own_packing, paths = generator.random() < 0.5, []
    for index in range(FILE_COUNT):
        depths = np.arange(LENGTH, dtype=float) + LENGTH * index
        lowest, highest = depths[[0, -1]] if has_own_packing else (0, FILE_COUNT * LENGTH - 1)
        attributes: dict[str, Any] = {}
        stored = depths
        if dtype != "f8":
            scale = (highest - lowest) / (np.iinfo(dtype).max - 1) / 2
            attributes = {"scale_factor": scale, "add_offset": (lowest + highest) / 2}
            stored = np.round((depths - attributes["add_offset"]) / scale).astype(dtype)
        limits = stored[[0, -1]]
        attributes |= [{}, {"valid_range": limits}, {"valid_max": limits[1]}][range_style]
        texts = ["é" * generator.randint(0, 3 + 4 * index) + "x" for _ in depths]
        seconds = depths + 0.5 * (index > 0 and generator.random() < 0.7)
        variables = {
            "text": ("z", np.array(texts, object)),
            "v": ("z", depths.astype("i2"), {"scale_factor": generator.choice([0.5, 2.0, 0.1])}),
            "date": ("z", seconds, {"units": "seconds since 2020-01-01"}),
        }
        paths.append(directory / f"{index}.nc")
        dataset = xr.Dataset(variables, {"z": ("z", stored, attributes)})
        dataset.to_netcdf(paths[-1], engine="netcdf4")
    return paths


@pytest.mark.parametrize("seed", SEEDS[::4])
def test_series_equals_that_of_xarray(cluster: LocalCluster, tmp_path: Path, seed: int) -> None:
    generator = random.Random(seed)
    (tmp_path / "source").mkdir()
    paths = write_series(generator, tmp_path / "source")
    options = {"decode_times": xr.coders.CFDatetimeCoder(time_unit=generator.choice(["s", "ns"]))}
    original = xr.concat([xr.load_dataset(path, **options) for path in paths], "z")
    url = f"cep://{cluster.publish_path(tmp_path / 'source')}/*.nc"
    cep.DatasetReader(url, **options).save(tmp_path / "saved")
    reader = cep.DatasetReader.load(tmp_path / "saved")
    assert {k: v.dtype for k, v in reader.variables.items()} == {
        name: variable.dtype for name, variable in original.variables.items()
    }
    labels = [slice(-1, 99), slice(generator.randrange(11) + 0.5, None), 0, 11, [11, 3, 4]]
    for label in labels:
        selection = {"sel": {"z": label}, "method": None if isinstance(label, slice) else "nearest"}
        expected = original.sel(selection["sel"], selection["method"])
        xr.testing.assert_equal(reader.read(**selection), expected)
        lazy = xr.open_dataset(url, engine="cep", chunks={}, **selection, **options)
        xr.testing.assert_equal(lazy.compute(), expected)
    cep.download_dataset(url, output=tmp_path / "output", **selection, **options)
    xr.testing.assert_equal(cep.open_output(tmp_path / "output").load(), expected)


def test_reader_of_format_1_gets_the_labels_of_its_files(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    """The labels that format 1 has saved may be truncated."""
    labels = ["m1", "m10"]
    for label in labels:
        xr.Dataset({"v": 1}, {"member": label}).to_netcdf(tmp_path / label, engine="netcdf4")
    reader = cep.DatasetReader(f"{cluster.publish_path(tmp_path)}/m*", concat_dim="member")
    assert reader.read().member.values.tolist() == labels
    dataset = reader._combined.dataset.assign_coords(member=["m1", "m1"])
    reader._combined = reader._combined._replace(dataset=dataset)
    reader.save(path := tmp_path / "saved")
    path.write_bytes(replace_field("cep_reader", 1)(path.read_bytes()))
    assert cep.DatasetReader.load(path).read().member.values.tolist() == labels


def test_valid_range_applies_only_to_its_file(cluster: LocalCluster, tmp_path: Path) -> None:
    for index, depths in enumerate([[2.0, 0, 4], [3.0, 50, 1]]):
        coordinate = "x", depths, {"valid_min": min(depths), "valid_max": max(depths)}
        xr.Dataset({"v": ("x", depths)}, {"z": coordinate}).to_netcdf(tmp_path / str(index))
    url, selection = f"{cluster.publish_path(tmp_path)}/*", {"z": slice(4, 60)}
    assert cep.read_dataset(url, sel=selection, concat_dim="x").v.values.tolist() == [4, 50]


def test_enumerations_must_agree(cluster: LocalCluster, tmp_path: Path) -> None:
    for index, labels in enumerate([("land", "sea"), ("sea", "land")]):
        with netCDF4.Dataset(tmp_path / str(index), "w") as file:
            file.createDimension("x", 1)
            kind = file.createEnumType("u1", "kind", {label: i for i, label in enumerate(labels)})
            file.createVariable("surface", kind, "x", fill_value=0)[:] = 1
    with pytest.raises(cep.InvalidRequestError, match="of variable 'surface' means"):
        cep.read_dataset(f"{cluster.publish_path(tmp_path)}/*", concat_dim="x")


def test_edit_of_a_result_leaves_the_index_of_its_reader(cluster: LocalCluster) -> None:
    content = bytes(xr.Dataset(coords={"x": [1.0, 2.0]}).to_netcdf(engine="scipy"))
    reader = cep.DatasetReader(f"{cluster.publish_files({'a': content})}/a")
    assert not np.shares_memory(reader.read().x.values, reader.read().x.values)


def test_result_has_each_index_that_has_become_a_scalar(cluster: LocalCluster) -> None:
    original = xr.Dataset({"a": ("x", [1, 2]), "b": ("y", [3, 4])}, {"x": [5, 6], "y": [7, 8]})
    url = f"{cluster.publish_files({'a': bytes(original.to_netcdf(engine='scipy'))})}/a"
    xr.testing.assert_equal(cep.read_dataset(url, "a", sel={"y": 8}), original.sel(y=8)[["a"]])
