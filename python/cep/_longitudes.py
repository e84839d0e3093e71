"""Recognizes longitudes, and selects ranges of them modulo a full circle."""

import math
import re
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cep.errors import InvalidRequestError

# The units of the CF conventions, such as `degrees_east` and `degreeE`.
_EAST_UNITS = re.compile(r"deg(rees?)?[_ ]?e(ast)?")
_NORTH_UNITS = re.compile(r"deg(rees?)?[_ ]?n(orth)?")
_LENGTH_UNITS = re.compile(r"k?m|(kilo)?met(er|re)s?")
_LONGITUDE_WORDS = {"lon", "lons", "longitude", "longitudes"}
# A full circle, and the columns that a global grid may repeat.
_MAX_SPAN_DEGREES = 400


def find_period(coordinate: xr.DataArray) -> float | None:
    """Returns a full circle in the units of `coordinate`, or None unless it is a longitude."""
    is_longitude = _is_named_longitude(coordinate) and _may_be_angle(coordinate)
    return _get_full_circle(coordinate) if is_longitude else None


def check_direction(coordinate: xr.DataArray, label: slice) -> None:
    """Refuses an ambiguous slice of a coordinate that may be a longitude, but has no period."""
    if coordinate.dtype.kind not in "iuf":
        return
    _check_units(coordinate, label)
    if not (_may_be_longitude(coordinate) and is_bounded(label)):
        return
    west, east = _get_bounds(label)
    # Without units, the slice of a descending coordinate has its meaning in xarray.
    if west > east and (_get_attribute(coordinate, "units") or not _is_descending(coordinate)):
        raise InvalidRequestError(
            f"{label} of coordinate {coordinate.name!r} could mean the values from {east} to "
            f"{west} or, if it is a longitude, all others; pass the lower bound first, or the "
            "indexes across the boundary in isel"
        )


def _check_units(coordinate: xr.DataArray, label: slice) -> None:
    """Refuses a slice of a longitude in unknown units, if it would wrap as an angle."""
    units = _get_attribute(coordinate, "units")
    has_unknown_units = units and not _LENGTH_UNITS.fullmatch(units)
    if not (has_unknown_units and _is_named_longitude(coordinate) and is_bounded(label)):
        return
    west, east = _get_bounds(label)
    mask, shifts = match_longitudes(coordinate.values, label, _get_full_circle(coordinate))
    if west > east or shifts[mask].any():
        raise InvalidRequestError(
            f"{label} of longitude {coordinate.name!r} would wrap if its units {units!r} were an "
            "angle; pass ascending bounds within its stored values, or the indexes in isel"
        )


def is_bounded(label: slice) -> bool:
    """Returns whether both bounds of a numeric slice are finite."""
    return all(bound is not None and math.isfinite(bound) for bound in (label.start, label.stop))


def search_longitudes(coordinate: xr.DataArray, label: slice, period: float) -> NDArray[np.intp]:
    """Returns the indexes of the one-dimensional `coordinate` that lie eastward within `label`."""
    west, east = _get_bounds(label)
    is_descending = _is_descending(coordinate)
    if is_descending and west > east:
        raise InvalidRequestError(
            f"{label} of the descending longitude {coordinate.name!r} could mean the values from "
            f"{east} to {west} or all others; pass the lower bound first, as in "
            f"slice({east}, {west}) or slice({west - period}, {east})"
        )
    values = coordinate.values.astype(float)
    tolerance = _find_tolerance(values, period)
    mask, shifts = match_longitudes(values, label, period)
    selected = np.flatnonzero(mask)
    if shifts[selected].any() or not is_descending:
        eastings, distances = (values - shifts)[selected], abs(shifts[selected])
        order = np.argsort(eastings, kind="stable")
        selected, eastings, distances = selected[order], eastings[order], distances[order]
        # Of columns that repeat each other, as 0 and 360 do, the one nearest to the bounds remains.
        is_first = np.diff(eastings, prepend=-np.inf) > tolerance
        if selected.size:
            nearest = np.minimum.reduceat(distances, np.flatnonzero(is_first))
            selected = selected[distances == nearest[np.cumsum(is_first) - 1]]
    return selected[:: label.step]


def match_longitudes(
    values: NDArray[Any], label: slice, period: float
) -> tuple[NDArray[np.bool_], NDArray[np.float64]]:
    """Returns which `values` lie in `label`, and the multiple of `period` to subtract for that."""
    west, east = _get_bounds(label)
    if east < west:
        east += period * math.ceil((west - east) / period)
    values = values.astype(float)
    tolerance = _find_tolerance(values, period)
    west, east = west - tolerance, east + tolerance
    # A range that contains the whole grid keeps it as it is, also with a column at each bound.
    contains_grid = np.all((west <= values) & (values <= east))
    shifts = (
        np.zeros(values.shape) if contains_grid else np.floor((values - west) / period) * period
    )
    return values - shifts <= east, shifts


def _get_bounds(label: slice) -> tuple[float, float]:
    """Returns the western and the eastern bound. A slice with a negative step runs westward."""
    start, stop = float(label.start), float(label.stop)
    return (stop, start) if (label.step or 1) < 0 else (start, stop)


def _find_tolerance(values: NDArray[np.float64], period: float) -> float:
    """Returns the distance up to which a value equals a bound.

    Grids are often computed in single precision or by repeated addition, and a change of convention
    rounds once more.
    """
    tolerance = 2 * float(np.spacing(np.float32(period)))
    steps = np.abs(np.diff(values)) if values.ndim == 1 else np.empty(0)
    return float(np.min(steps[steps > 0] / 4, initial=tolerance))


def _get_attribute(coordinate: xr.DataArray, name: str) -> str:
    return str(coordinate.attrs.get(name, "")).strip().lower()


def _get_full_circle(coordinate: xr.DataArray) -> float:
    return 2 * math.pi if re.match(r"\W*rad", _get_attribute(coordinate, "units")) else 360


def _is_named_longitude(coordinate: xr.DataArray) -> bool:
    units, name = _get_attribute(coordinate, "units"), str(coordinate.name).lower()
    return not _NORTH_UNITS.fullmatch(units) and bool(
        _EAST_UNITS.fullmatch(units)
        or _get_attribute(coordinate, "standard_name") in ("longitude", "grid_longitude")
        or _get_attribute(coordinate, "long_name") == "longitude"
        or _LONGITUDE_WORDS.intersection(re.split(r"[^a-z]", name))
        or name == "long"
    )


def _may_be_angle(coordinate: xr.DataArray) -> bool:
    units = _get_attribute(coordinate, "units")
    if coordinate.dtype.kind not in "iuf":
        return False
    if units:
        return bool(re.match(r"(arc_?|decimal[_ ]?)?deg|rad|°", units))
    # An axis with a wider span holds something else, such as the numbers of its columns.
    is_axis = coordinate.ndim == 1 and coordinate.size > 0
    return not (is_axis and float(coordinate.max()) - float(coordinate.min()) > _MAX_SPAN_DEGREES)


def _may_be_longitude(coordinate: xr.DataArray) -> bool:
    units, axis = _get_attribute(coordinate, "units"), _get_attribute(coordinate, "axis")
    name = str(coordinate.name).lower()
    if not _may_be_angle(coordinate) or _NORTH_UNITS.fullmatch(units):
        return False
    if axis == "x" or name.startswith("x") and "lat" not in name or "lon" in name or "lam" in name:
        return True
    names = f"{name} {_get_attribute(coordinate, 'standard_name')}"
    if axis or name.startswith("y") or "lat" in names:
        return False
    if units:
        return True
    # The only remaining evidence is a regular grid around a full circle.
    steps = np.diff(coordinate.values.astype(float)) if coordinate.ndim == 1 else np.empty(0)
    return bool(steps.size and np.allclose(abs(steps) * coordinate.size, 360, rtol=1e-3))


def _is_descending(coordinate: xr.DataArray) -> bool:
    if coordinate.ndim != 1 or coordinate.size < 2:
        return False
    return bool(np.all(coordinate.values[1:] < coordinate.values[:-1]))
