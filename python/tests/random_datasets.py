"""Seeded random datasets, files in every supported format, selections and decoding options."""

import random
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import h5netcdf
import netCDF4
import numpy as np
import xarray as xr
import zarr
from numpy.typing import NDArray
from zarr import codecs

CLASSIC_TYPES = ["i1", "i2", "i4", "f4", "f8"]
ALL_TYPES = [*CLASSIC_TYPES, "u1", "u2", "u4", "i8", "u8"]
CLASSIC_FORMATS = ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF4_CLASSIC", "scipy"]
DIMENSIONS = ["time", "depth", "lat", "x"]


def build_values(generator: random.Random, shape: list[int], dtype: str) -> NDArray[Any]:
    return np.random.default_rng(generator.getrandbits(32)).uniform(0, 100, shape).astype(dtype)


def build_field(generator: random.Random, sizes: dict[str, int], types: list[str]) -> xr.Variable:
    """Returns an encoded numeric variable on some of the dimensions in `sizes`."""
    dimensions = [name for name in sizes if generator.random() < 0.7]
    if generator.random() < 0.2:
        dimensions[1:] = generator.sample(dimensions[1:], len(dimensions[1:]))
    values = build_values(generator, [sizes[name] for name in dimensions], generator.choice(types))
    attributes: dict[str, Any] = {"long_name": generator.choice(["a", "°C", "two words"])}
    if generator.random() < 0.5:
        name = generator.choice(["_FillValue", "_FillValue", "missing_value"])
        attributes[name] = values.dtype.type(111)
        values[values < generator.choice([20, 20, 101])] = 111
    match generator.randrange(8):
        case 0:
            attributes |= {"scale_factor": generator.choice([0.5, 0.01]), "add_offset": 3.0}
        case 1 if values.dtype.kind == "i":
            attributes["_Unsigned"] = "true"
            values[values == 50] = -3
        case 2 if "_FillValue" in attributes:
            attributes["units"] = generator.choice(["seconds", "hours since 2001-02-03"])
    return xr.Variable(dimensions, values, attributes)


def build_dataset(generator: random.Random, file_format: str) -> xr.Dataset:
    """Returns an encoded dataset with only what `file_format` can store."""
    sizes = {name: generator.choice([1, 2, 3, 5, 8, 13]) for name in DIMENSIONS}
    types = CLASSIC_TYPES if file_format in CLASSIC_FORMATS else ALL_TYPES
    variables = {f"v{index}": build_field(generator, sizes, types) for index in range(3)}
    variables["field"] = xr.Variable(sizes, build_values(generator, [*sizes.values()], "f4"))
    calendar = generator.choice(["standard", "noleap", "360_day"])
    time_attributes = {"units": "days since 2020-01-01", "calendar": calendar}
    days = np.arange(sizes["time"]) * generator.choice([1.0, 9.0, 20.5])
    variables["time"] = xr.Variable("time", days, time_attributes)
    variables["depth"] = xr.Variable("depth", np.arange(sizes["depth"], dtype="i4") ** 2)
    latitudes = np.arange(sizes["lat"]) * generator.choice([0.1, -0.1, 7]) - 0.3
    variables["lat"] = xr.Variable("lat", latitudes.astype(generator.choice(["f4", "f8"])))
    if generator.random() < 0.5:
        variables["time"].attrs["bounds"] = "time_bounds"
        variables["time_bounds"] = xr.Variable(("time", "side"), np.add.outer(days, [0, 1]))
    if generator.random() < 0.5:
        variables["center"] = xr.Variable("time", days + 0.5, time_attributes)
        variables["field"].attrs["coordinates"] = "center"
    if generator.random() < 0.4:
        dimension = generator.choice(DIMENSIONS)
        characters = (build_values(generator, [sizes[dimension], 3], "u1") % 26 + 97).view("S1")
        attributes = generator.choice([{}, {"_Encoding": "utf-8"}])
        variables["code"] = xr.Variable((dimension, "character"), characters, attributes)
    if generator.random() < 0.3 and file_format in ("NETCDF4", "h5netcdf", "zarr2", "zarr3"):
        dimension = generator.choice(DIMENSIONS)
        names = np.array(["é" * (index % 4) + "a" for index in range(sizes[dimension])], object)
        variables["name"] = xr.Variable(dimension, names)
    if generator.random() < 0.2:
        values = build_values(generator, [sizes["depth"]] * 2, "f8")
        variables["covariance"] = xr.Variable(("depth", "depth"), values)
    return xr.Dataset(variables, attrs={"title": "random", "count": 3})


def choose_chunk_shape(generator: random.Random, variable: xr.Variable) -> tuple[int, ...]:
    return tuple(generator.randint(max(length // 4, 1), length) for length in variable.shape)


def choose_byte_order(generator: random.Random, variable: xr.Variable) -> str:
    # On a local file, xarray swaps the bytes of the fill value of a big-endian unsigned variable.
    return "little" if "_Unsigned" in variable.attrs else generator.choice(["little", "big"])


def choose_unlimited_dimensions(
    generator: random.Random, dataset: xr.Dataset, file_format: str
) -> list[str]:
    if file_format in ("NETCDF4", "h5netcdf"):
        return generator.choice([[], ["time"], ["time"], ["lat"]])
    return generator.choice([[], ["time"]]) if "time" in dataset.sizes else []


def write_with_netcdf4(
    file_format: str, generator: random.Random, dataset: xr.Dataset, path: Path, group: str | None
) -> None:
    """Some record variables get fewer records than their dimension has."""
    unlimited = choose_unlimited_dimensions(generator, dataset, file_format)
    with netCDF4.Dataset(path, "w", format=file_format) as root:
        file = root.createGroup(group) if group else root
        file.setncatts(dataset.attrs)
        for name, length in dataset.sizes.items():
            # A group also sees the dimensions of its parents.
            owner = root if name == "x" else file
            owner.createDimension(name, None if name in unlimited else length)
        for name, variable in dataset.variables.items():
            attributes, dtype = dict(variable.attrs), variable.dtype
            fill_value = attributes.pop("_FillValue", generator.choice([None, False]))
            options: dict[str, Any] = {"fill_value": None if dtype.hasobject else fill_value}
            if file_format.startswith("NETCDF4") and dtype.kind in "iuf":
                options["endian"] = choose_byte_order(generator, variable)
                dtype = dtype.newbyteorder(options["endian"])
                if variable.ndim and generator.random() < 0.7:
                    options["chunksizes"] = choose_chunk_shape(generator, variable)
                    options["compression"] = generator.choice([None, None, "zlib", "zstd", "bzip2"])
                    options["shuffle"] = generator.random() < 0.5
                    options["fletcher32"] = generator.random() < 0.2
            stored = file.createVariable(
                name, str if dtype.hasobject else dtype, variable.dims, **options
            )
            stored.set_auto_maskandscale(False)
            stored.set_auto_chartostring(False)
            stored.setncatts(attributes)
            key = [slice(0, length) for length in variable.shape]
            is_optional = variable.ndim and (name.startswith("v") or name == "name")
            is_filled = options["fill_value"] is not False
            if (
                is_optional
                and generator.random() < 0.4
                and (is_filled or variable.dims[0] in unlimited)
            ):
                key[0] = slice(0, generator.randrange(variable.shape[0]))
            if (values := variable.values[(*key, ...)]).size:
                stored[tuple(key) or ...] = values


def write_with_h5netcdf(
    generator: random.Random, dataset: xr.Dataset, path: Path, group: str | None
) -> None:
    unlimited = choose_unlimited_dimensions(generator, dataset, "h5netcdf")
    options = generator.choice([{}, {"libver": ("v110", "v110")}, {"userblock_size": 512}])
    with h5netcdf.File(path, "w", **options) as root:
        file = root.create_group(group) if group else root
        file.attrs.update(dataset.attrs)
        for name, length in dataset.sizes.items():
            file.dimensions[name] = None if name in unlimited else length
            if name in unlimited:
                file.resize_dimension(name, length)
        for name, variable in dataset.variables.items():
            attributes, dtype = dict(variable.attrs), variable.dtype
            options = {"fillvalue": attributes.pop("_FillValue", None)}
            if dtype.hasobject:
                dtype = np.dtype(object, metadata={"vlen": str})
            elif variable.ndim and generator.random() < 0.7:
                options["chunks"] = choose_chunk_shape(generator, variable)
                options["compression"] = generator.choice([None, "gzip"])
            stored = file.create_variable(name, variable.dims, dtype, **options)
            stored.attrs.update(attributes)
            stored[...] = variable.values


def write_with_scipy(
    generator: random.Random, dataset: xr.Dataset, path: Path, group: str | None
) -> None:
    # xarray would add a dimension to an array of characters.
    dataset = dataset.drop_vars("code", errors="ignore")
    encoding = {
        name: {"_FillValue": None}
        for name, variable in dataset.variables.items()
        if "_FillValue" not in variable.attrs
    }
    dataset.to_netcdf(path, engine="scipy", group=group, encoding=encoding)


def write_with_zarr(
    zarr_format: int, generator: random.Random, dataset: xr.Dataset, path: Path, group: str | None
) -> None:
    """zarr omits each chunk that has only the fill value."""
    parent = zarr.open_group(path, mode="w", zarr_format=zarr_format)
    parent = parent.create_group(group) if group else parent
    parent.attrs.update(dataset.attrs)
    for name, variable in dataset.variables.items():
        attributes = {key: np.asarray(value).item() for key, value in variable.attrs.items()}
        chunk_shape = choose_chunk_shape(generator, variable)
        options = {"chunks": chunk_shape, "fill_value": attributes.pop("_FillValue", None)}
        options["compressors"] = generator.choice([None, "auto"])
        dtype = variable.dtype
        if zarr_format == 2:
            attributes["_ARRAY_DIMENSIONS"] = variable.dims
            options["order"] = generator.choice("CF")
            dtype = dtype.newbyteorder(choose_byte_order(generator, variable))
        else:
            options["dimension_names"] = variable.dims
            if options["fill_value"] is not None:
                attributes["missing_value"] = options["fill_value"]
            if variable.ndim and generator.random() < 0.6:
                options["shards"] = {
                    "shape": tuple(length * generator.randint(1, 3) for length in chunk_shape),
                    "index_location": generator.choice(["start", "end"]),
                }
            if variable.ndim > 1 and generator.random() < 0.2:
                order = generator.sample(range(variable.ndim), variable.ndim)
                options["filters"] = [codecs.TransposeCodec(order=order)]
        options["dtype"] = str if dtype.hasobject else dtype
        array = parent.create_array(name, shape=variable.shape, attributes=attributes, **options)
        array[...] = variable.values
    if generator.random() < 0.5:
        zarr.consolidate_metadata(path)


Writer = Callable[[random.Random, xr.Dataset, Path, str | None], None]
WRITERS: dict[str, Writer] = {
    **{
        name: partial(write_with_netcdf4, name)
        for name in [*CLASSIC_FORMATS[:3], "NETCDF3_64BIT_DATA", "NETCDF4"]
    },
    "h5netcdf": write_with_h5netcdf,
    "scipy": write_with_scipy,
    "zarr2": partial(write_with_zarr, 2),
    "zarr3": partial(write_with_zarr, 3),
}


def choose_decode_options(generator: random.Random) -> dict[str, Any]:
    choices = {
        "concat_characters": [False],
        "mask_and_scale": [False],
        "decode_times": [False, {"time": xr.coders.CFDatetimeCoder(use_cftime=True)}],
        "decode_coords": [False, "all"],
        "decode_timedelta": [False, True],
        "drop_variables": ["v0", ["v1", "depth"]],
    }
    return {
        name: generator.choice(values)
        for name, values in choices.items()
        if generator.random() < 0.2
    }


def choose_position(generator: random.Random, length: int, margin: int = 1) -> object:
    """Returns an indexer. The bounds of a slice may lie up to `margin` outside the axis."""

    def choose_bound() -> int | None:
        return generator.choice([None, generator.randint(-length - margin, length + margin)])

    match generator.randrange(6):
        case 0:
            return generator.randrange(-length, length)
        case 1:
            return generator.choices(range(-length, length), k=generator.randrange(6))
        case 2:
            return np.array([generator.random() < 0.6 for _ in range(length)])
    return slice(choose_bound(), choose_bound(), generator.choice([None, None, 2, 3, -1, -2]))


def choose_label(generator: random.Random, values: NDArray[Any], is_exact: bool) -> object:
    """Returns a label for a monotonic coordinate. A slice runs in the direction of `values`."""
    is_numeric = values.dtype.kind in "iuf"
    if generator.random() < 0.4:
        labels = values[generator.choices(range(len(values)), k=generator.randint(1, 4))]
        labels = labels + generator.uniform(-1, 1) if is_numeric and not is_exact else labels
        return generator.choice([labels, labels[0]])
    if is_numeric:
        bounds = [
            round(float(generator.choice(values)) + generator.choice([0, 0, -0.03, 0.4]), 2)
            for _ in range(2)
        ]
        bounds.sort(reverse=bool(values[0] > values[-1]))
    else:
        candidates = [
            "2019",
            "2020-01",
            "2020-01-10",
            "2020-02",
            "2020-03-02T06",
            "2020-07",
            "2021",
        ]
        bounds = sorted(generator.choices(candidates, k=2))
        # A stop may also be the month or year that contains the start.
        bounds[1] = generator.choice([bounds[1], bounds[1], bounds[0][:7], bounds[0][:4]])
    start, stop = (generator.choice([bound, bound, bound, None]) for bound in bounds)
    return slice(start, stop, generator.choice([None, None, None, 2]))


def choose_selection(generator: random.Random, dataset: xr.Dataset) -> dict[str, Any]:
    """Returns arguments of `read_dataset` for the decoded `dataset`."""
    method = generator.choice([None, None, "nearest"])
    sel, isel = {}, {}
    for name in DIMENSIONS:
        match generator.randrange(3):
            case 0:
                isel[name] = choose_position(generator, dataset.sizes[name])
            case 1 if name == "time" and "center" in dataset.coords and generator.random() < 0.4:
                label = choose_label(generator, dataset["center"].values, method is None)
                sel["center"] = (
                    slice(label.start, label.stop) if isinstance(label, slice) else label
                )
            case 1 if name in dataset.indexes:
                sel[name] = choose_label(generator, dataset[name].values, method is None)
    names = list(dataset.data_vars)
    variables = generator.choice([None, generator.sample(names, generator.randint(1, len(names)))])
    return {"variables": variables, "sel": sel, "isel": isel, "method": method}
