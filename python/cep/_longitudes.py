"""Recognizes longitudes, and selects ranges of them modulo a full circle.

Each `coordinate` here has only its valid values: one-dimensional, and without fill values.
"""

import math
import re
from collections.abc import Callable
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import NDArray

from cep.errors import InvalidRequestError

# The units of the CF conventions, such as `degrees_east` and `degreeE`.
EAST_UNITS = re.compile(r"deg(rees?)?[_ ]?e(ast)?", re.IGNORECASE)
NORTH_UNITS = re.compile(r"deg(rees?)?[_ ]?n(orth)?", re.IGNORECASE)
_ANGLE_UNITS = re.compile(r"(arc_?|decimal[_ ]?)?deg|rad|°|$")
_LENGTH_UNITS = re.compile(r"k?m|(kilo)?met(er|re)s?")
_LONGITUDE_WORDS = {"lon", "lons", "longitude", "longitudes"}
_LATITUDE_WORDS = {"lat", "lats", "latitude", "latitudes"}
# A global grid may repeat a few columns as a halo.
_MAX_HALO_COLUMN_COUNT, _MAX_HALO_DEGREES = 4, 40


def find_period(coordinate: xr.DataArray, label: slice) -> float | None:
    """Returns a full circle in the units of `coordinate`, if `label` wraps around it.

    Raises `InvalidRequestError` if the result depends on whether `coordinate` is a longitude, and
    its metadata and values leave that open.
    """
    units = _get_attribute(coordinate, "units")
    if not (
        coordinate.dtype.kind in "iuf"
        and coordinate.size
        and _is_named_longitude(coordinate)
        and not _LENGTH_UNITS.fullmatch(units)
        and not _is_packed(coordinate)
        and all(bound is not None and math.isfinite(bound) for bound in (label.start, label.stop))
    ):
        return None
    period = 2 * math.pi if re.match(r"\W*rad", units) else 360
    degrees = coordinate.values * np.float64(360 / period)
    is_plausible = _fit_one_circle(degrees) and not _may_be_column_numbers(degrees)
    if _ANGLE_UNITS.match(units) and is_plausible:
        return period
    # A single value far from all longitudes may be an undeclared fill value, such as -999, and
    # values from -180 to 360 may mix two conventions.
    is_near = abs(degrees) <= 720
    if is_near.any() and np.unique(degrees[~is_near]).size <= 1:
        near = degrees[is_near]
        if _fit_one_circle(near) or near.min() >= -180 and near.max() <= 360:
            mask, shifts = match_longitudes(coordinate.values[is_near], label, period)
            if shifts[mask].any():
                raise InvalidRequestError(
                    f"{label} of {coordinate.name!r} would wrap if its units {units!r} were an "
                    f"angle and its values, {coordinate.values.min()} to "
                    f"{coordinate.values.max()}, were longitudes; pass ascending bounds within "
                    "those values, or the indexes in isel"
                )
    return None


def search_longitudes(coordinate: xr.DataArray, label: slice, period: float) -> NDArray[np.intp]:
    """Returns the indexes of `coordinate` that lie eastward within `label`."""
    values = coordinate.values.astype(float)
    mask, shifts = match_longitudes(values, label, period)
    selected = np.flatnonzero(mask)
    if shifts[selected].any() or not np.all(np.diff(values) < 0):
        eastings, distances = (values - shifts)[selected], abs(shifts[selected])
        order = np.argsort(eastings, kind="stable")
        selected, eastings, distances = selected[order], eastings[order], distances[order]
        # Of columns that repeat each other, as 0 and 360 do, the one nearest to the bounds remains.
        is_first = np.diff(eastings, prepend=-np.inf) > _find_tolerance(values, period)
        if selected.size:
            nearest = np.minimum.reduceat(distances, np.flatnonzero(is_first))
            selected = selected[distances == nearest[np.cumsum(is_first) - 1]]
    return selected[:: label.step]


def check_direction(
    name: object, label: slice, period: float, is_descending: Callable[[], bool]
) -> None:
    """Refuses descending bounds of a longitude that have a second meaning besides eastward."""
    west, east = _get_bounds(label)
    is_full_circle = abs(math.remainder(west - east, period)) <= np.spacing(np.float32(period))
    if west > east and ((descends := is_descending()) or is_full_circle):
        raise InvalidRequestError(
            f"{label} of the {'descending ' * descends}longitude {name!r} could mean the "
            f"values from {east} to {west} or all others; pass the lower bound first, as in "
            f"slice({east}, {west}) or slice({west - period}, {east})"
        )


def match_longitudes(
    values: NDArray[Any], label: slice, period: float
) -> tuple[NDArray[np.bool_], NDArray[np.float64]]:
    """Returns which `values` lie in `label`, and the multiple of `period` to subtract for that."""
    west, east = _get_bounds(label)
    if east < west:
        east += period * math.ceil((west - east) / period)
    values = values.astype(float)
    lowest, highest, tolerance = values.min(), values.max(), _find_tolerance(values, period)
    is_within_axis = _is_sorted(values) and lowest <= west and east <= highest
    west, east = west - tolerance, east + tolerance
    # Neither case needs another convention, so repeated columns are selected as in xarray.
    if is_within_axis or west <= lowest and highest <= east:
        return (west <= values) & (values <= east), np.zeros(values.shape)
    # A curvilinear grid may have millions of points, so each step reuses an array.
    shifts = values - west
    shifts /= period
    np.floor(shifts, out=shifts)
    shifts *= period
    return np.subtract(values, shifts, out=values) <= east, shifts


def _get_bounds(label: slice) -> tuple[float, float]:
    """Returns the western and the eastern bound. A slice with a negative step runs westward."""
    start, stop = float(label.start), float(label.stop)
    west, east = (stop, start) if (label.step or 1) < 0 else (start, stop)
    # Bounds that differ only by rounding name one column.
    return (east, west) if west > east and np.float32(west) == np.float32(east) else (west, east)


def _find_tolerance(values: NDArray[np.float64], period: float) -> float:
    """Returns the distance up to which a value equals a bound.

    Grids are often computed in single precision or by repeated addition, and a change of convention
    rounds once more. The columns of a finer axis stay distinct.
    """
    tolerance = 2 * float(np.spacing(np.float32(period)))
    steps = np.abs(np.diff(values)) if _is_sorted(values) else np.empty(0)
    return float(np.min(steps[steps > 0] / 4, initial=tolerance))


def _is_sorted(values: NDArray[np.float64]) -> bool:
    index = pd.Index(values, copy=False)
    return bool(index.is_monotonic_increasing or index.is_monotonic_decreasing)


def _get_attribute(coordinate: xr.DataArray, name: str) -> str:
    return str(coordinate.attrs.get(name, "")).strip().lower()


def is_geographic(coordinate: xr.DataArray) -> bool:
    """Returns whether the name or the attributes of `coordinate` say longitude or latitude."""
    words = re.split(r"[^a-z]", str(coordinate.name).lower())
    return _is_named_longitude(coordinate) or bool(
        NORTH_UNITS.fullmatch(_get_attribute(coordinate, "units"))
        or _LATITUDE_WORDS.intersection([*words, _get_attribute(coordinate, "standard_name")])
    )


def _is_named_longitude(coordinate: xr.DataArray) -> bool:
    units, name = _get_attribute(coordinate, "units"), str(coordinate.name).lower()
    return not NORTH_UNITS.fullmatch(units) and bool(
        EAST_UNITS.fullmatch(units)
        or _get_attribute(coordinate, "standard_name") in ("longitude", "grid_longitude")
        or _get_attribute(coordinate, "long_name") == "longitude"
        or _LONGITUDE_WORDS.intersection(re.split(r"[^a-z]", name))
        or name == "long"
    )


def _is_packed(coordinate: xr.DataArray) -> bool:
    """Returns whether the values are still encoded, as with `mask_and_scale=False`."""
    attributes = coordinate.attrs
    return bool(attributes.get("scale_factor", 1) != 1 or attributes.get("add_offset", 0) != 0)


def _fit_one_circle(degrees: NDArray[np.float64]) -> bool:
    """Returns whether `degrees` start within one circle of 0, and span at most one and a halo."""
    lowest, limit = degrees.min(), 360 + _MAX_HALO_DEGREES
    return bool(-limit <= lowest <= 360 and degrees.max() - lowest <= limit)


def _may_be_column_numbers(degrees: NDArray[np.float64]) -> bool:
    """Distinguishes a global grid with a halo from column numbers such as 1 to 100 or 1 to 384."""
    lowest, highest = degrees.min(), degrees.max()
    if lowest in (0, 1) and 0 < highest - lowest < 359:
        return np.array_equal(np.unique(degrees), np.arange(lowest, highest + 1))
    count = np.unique(degrees[degrees > degrees.min() + 360.001]).size
    # The halo of a curvilinear grid has other values in each row.
    return bool(count > max(_MAX_HALO_COLUMN_COUNT, degrees.size / 100))
