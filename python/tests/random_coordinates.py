"""Seeded random coordinates and slices, with the result that the documentation requires."""

import random
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from numpy.typing import NDArray

LENGTH = 12
# The first value and the spacing of each kind. Only a longitude wraps.
_GRIDS = {
    "depth": [(-2000, 150), (1, 1)],
    "longitude": [(0, 30), (-180, 30), (100, 5)],
    "column numbers": [(1, 60), (500, 10), (-3000, 500)],
    "time": [(0, 20)],
}


class Coordinate(NamedTuple):
    """`stored` is the variable `c`. `numbers` has its decoded values, and NaN for fill values."""

    kind: str
    stored: xr.Variable
    numbers: NDArray[np.float64]
    decode_options: dict[str, Any]


def build_coordinate(generator: random.Random) -> Coordinate:
    kind = generator.choice(list(_GRIDS))
    first, spacing = generator.choice(_GRIDS[kind])
    values = [first + spacing * index for index in range(LENGTH)]
    numbers = np.array(
        generator.choice([values, values[::-1], generator.sample(values, LENGTH)]), float
    )
    attributes: dict[str, Any] = {
        "depth": {"units": "m"},
        "time": {
            "units": "days since 2020-01-01",
            "calendar": generator.choice(["standard", "noleap"]),
        },
    }.get(kind, {"units": "degrees_east"})
    dtype, decode_options = generator.choice(["f4", "f8", "i4"]), {}
    stored = numbers.copy()
    if kind != "time" and generator.random() < 0.3:
        dtype, stored = "i4", (numbers - 10) * 4
        attributes |= {"scale_factor": 0.25, "add_offset": 10.0}
    if kind != "time" and generator.random() < 0.5:
        fill_name = generator.choice(["_FillValue", "missing_value", None])
        fill_value = -2147483647 if dtype == "i4" else 9.969209968386869e36
        if fill_name:
            fill_value = attributes[fill_name] = np.dtype(dtype).type(-99_999)
        positions = generator.choice([[-1], [-2, -1], [0], generator.sample(range(LENGTH), 2)])
        stored[positions], numbers[positions] = fill_value, np.nan
    if kind != "time" and generator.random() < 0.2:
        decode_options["mask_and_scale"] = False
        if "scale_factor" in attributes:
            kind, numbers = "packed", (numbers - 10) * 4
    variable = xr.Variable(generator.choice(["c", "k"]), stored.astype(dtype), attributes)
    return Coordinate(kind, variable, numbers, decode_options)


def choose_slice(generator: random.Random, coordinate: Coordinate) -> slice:
    """Returns numeric bounds in any order, on values of `coordinate` or between them."""
    valid = coordinate.numbers[~np.isnan(coordinate.numbers)]
    shifts = [0, 0, 0, 2, -2] + [-360, 360] * (coordinate.kind == "longitude")

    def choose_bound() -> int | None:
        bound = int(generator.choice(valid)) + generator.choice(shifts)
        return None if generator.random() < 0.25 else bound

    return slice(choose_bound(), choose_bound(), generator.choice([None] * 5 + [2, -1]))


def convert_slice(label: slice, coordinate: Coordinate) -> slice:
    """Returns the argument for `sel`, in which a time is a text."""
    if coordinate.kind != "time":
        return label
    calendar = coordinate.stored.attrs["calendar"]
    days = xr.date_range("2019-12-22", periods=260, calendar=calendar).strftime("%Y-%m-%d")
    start, stop = (None if day is None else days[day + 10] for day in (label.start, label.stop))
    return slice(start, stop, label.step)


def find_expected_positions(
    local: xr.Dataset, coordinate: Coordinate, label: slice
) -> list[int] | None:
    """Returns the values of the variable `position`. None stands for `ValueError`."""
    if label.start is None and label.stop is None:
        return list(range(LENGTH))[:: label.step]
    positions = np.flatnonzero(~np.isnan(coordinate.numbers))
    numbers, has_index = coordinate.numbers[positions], "c" in local.xindexes
    ascends, descends = np.all(np.diff(numbers) > 0), np.all(np.diff(numbers) < 0)
    is_axis = ascends or descends or has_index
    of_xarray = None
    with suppress(KeyError):
        valid = local.isel({coordinate.stored.dims[0]: positions})
        indexed = valid if has_index else valid.swap_dims(k="c")
        of_xarray = indexed.sel(c=convert_slice(label, coordinate)).position.values.tolist()
    if label.step and not is_axis:
        return None
    is_backward = label.step == -1
    first, last = (label.stop, label.start) if is_backward else (label.start, label.stop)
    if first is None or last is None:
        if is_axis:
            return of_xarray
        in_range = positions[numbers <= last if first is None else numbers >= first].tolist()
        return in_range if of_xarray in (None, in_range) else None
    if coordinate.kind == "longitude":
        if first > last and (descends or (first - last) % 360 == 0):
            return None
        width, eastings = (
            last - first if last >= first else (last - first) % 360,
            (numbers - first) % 360,
        )
        selected = np.flatnonzero(eastings <= width)
        wraps = np.any(eastings[selected] != numbers[selected] - first)
        if first <= numbers.min() and numbers.max() <= first + width:
            wraps, eastings = False, numbers
        if (has_index or label.step) and (wraps or not descends):
            selected = selected[np.argsort(eastings[selected])]
        return positions[selected][:: label.step].tolist()
    in_range = positions[(min(first, last) <= numbers) & (numbers <= max(first, last))]
    in_range = in_range[:: label.step].tolist()
    if not is_axis:
        return in_range if first <= last else None
    if ascends:
        return of_xarray if first <= last else None
    if descends and not of_xarray:
        return None if is_backward and first < last else in_range
    return of_xarray
