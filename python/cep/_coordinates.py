"""Converts ranges of coordinate values to indexes along dimensions."""

import math
from collections.abc import Hashable, Mapping
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cep.errors import InvalidRequestError

_FULL_CIRCLE_DEGREES = 360
# The units of longitude in the CF conventions.
_LONGITUDE_UNITS = {"degrees_east", "degree_east", "degrees_E", "degree_E", "degreesE", "degreeE"}


def find_indexes(
    dataset: xr.Dataset, labels: Mapping[str, Any], positions: Mapping[str, Any]
) -> dict[Hashable, NDArray[np.intp]]:
    """Returns the selected indexes of each dimension that `labels` or `positions` restrict.

    They are in the order of the result. A zero-dimensional array drops its dimension.
    """
    indexes: dict[Hashable, NDArray[np.intp]] = {}
    masks = []

    def add_indexes(dimension: Hashable, values: NDArray[np.intp]) -> None:
        if dimension in indexes or values.ndim > 1:
            raise InvalidRequestError(
                f"dimension {dimension!r} needs exactly one scalar, slice or list"
            )
        indexes[dimension] = values

    for name, indexer in (*positions.items(), *labels.items()):
        if isinstance(indexer, xr.DataArray | xr.Variable) and indexer.dims not in ((), (name,)):
            raise InvalidRequestError(
                f"the indexer of {name!r} has the dimensions {indexer.dims}, but pointwise "
                "selection is not supported; pass its values, and select from the result"
            )
    for name, position in positions.items():
        if name not in dataset.sizes:
            raise KeyError(f"isel names {name!r}; the dimensions are {list(dataset.sizes)}")
        add_indexes(name, np.asarray(np.arange(dataset.sizes[name])[position]))
    for name, label in labels.items():
        if name not in dataset.variables:
            raise KeyError(f"sel names {name!r}; the coordinates are {list(dataset.coords)}")
        if name in dataset.indexes:
            add_indexes(dataset[name].dims[0], _search_index(dataset[name], label))
        else:
            masks.append(_build_mask(dataset[name], label))
    for mask in _intersect_masks(masks):
        for dimension in mask.dims:
            others = [other for other in mask.dims if other != dimension]
            add_indexes(dimension, np.flatnonzero(mask.any(others).values))
    return indexes


def _search_index(coordinate: xr.DataArray, label: object) -> NDArray[np.intp]:
    """Applies `label` to a dimension coordinate like `xarray.Dataset.sel`."""
    positions = coordinate.copy(deep=False, data=np.arange(coordinate.size))

    def select(selector: object) -> NDArray[np.intp]:
        return positions.sel({coordinate.name: selector}).values

    if not isinstance(label, slice):
        return select(label)
    if not _needs_wrapping(coordinate, label):
        # A range may be given in either direction, where xarray would select nothing.
        is_bounded = label.start is not None and label.stop is not None
        selected = select(label)
        is_reversed = is_bounded and selected.size == 0
        return select(slice(label.stop, label.start, label.step)) if is_reversed else selected
    mask, eastings = _match_longitudes(coordinate.values, label)
    selected = np.flatnonzero(mask)
    selected = selected[np.argsort(eastings[selected], kind="stable")]
    return selected[:: label.step]


def _needs_wrapping(coordinate: xr.DataArray, label: slice) -> bool:
    """Returns whether `label` is a range of longitudes that a plain slice of the grid would miss.

    It leaves the convention of the grid, or the grid itself wraps, as in 170, 180, -170.
    """
    attributes = coordinate.attrs
    units = str(attributes.get("units", "degrees"))
    is_longitude = (
        units in _LONGITUDE_UNITS
        or attributes.get("standard_name") == "longitude"
        or (coordinate.name in ("lon", "longitude") and units.lower().startswith("deg"))
    )
    if not is_longitude or coordinate.size == 0:
        return False
    if any(bound is None or math.isinf(bound) for bound in (label.start, label.stop)):
        return False
    values = coordinate.values
    if values.ndim == 1 and np.any(values[1:] > values[:-1]) and np.any(values[1:] < values[:-1]):
        return True
    lowest, highest = np.nanmin(values), np.nanmax(values)
    west = -_FULL_CIRCLE_DEGREES / 2 if lowest < 0 else 0
    east = west + _FULL_CIRCLE_DEGREES
    return not (west <= lowest <= highest <= east and west <= label.start <= label.stop <= east)


def _match_longitudes(values: NDArray[Any], label: slice) -> tuple[NDArray[np.bool_], NDArray[Any]]:
    """Returns which `values` lie eastward from `label.start` to `label.stop`, and how far east."""
    west, east = float(label.start), float(label.stop)
    if east < west:
        east += _FULL_CIRCLE_DEGREES * math.ceil((west - east) / _FULL_CIRCLE_DEGREES)
    # The bounds move to each value's turn and precision, so that a value equal to one matches it.
    precision = values.dtype if values.dtype.kind == "f" else np.dtype(float)
    mask, eastings = np.zeros(values.shape, bool), np.zeros(values.shape)
    turns = np.floor((values.astype(float) - west) / _FULL_CIRCLE_DEGREES)
    # Rounding can put a value at the western bound into the previous turn.
    for shift in ((turns + 1) * _FULL_CIRCLE_DEGREES, turns * _FULL_CIRCLE_DEGREES):
        is_inside = values >= np.asarray(west + shift, precision)
        is_inside &= values <= np.asarray(east + shift, precision)
        mask |= is_inside
        eastings = np.where(is_inside, values - shift, eastings)
    return mask, eastings


def _build_mask(coordinate: xr.DataArray, label: object) -> xr.Variable:
    """Returns where a coordinate without an index, such as a curvilinear one, lies in `label`."""
    if coordinate.ndim == 0:
        raise InvalidRequestError(
            f"coordinate {coordinate.name!r} is a scalar, so sel cannot use it"
        )
    if not isinstance(label, slice) or label.step is not None:
        raise InvalidRequestError(
            f"coordinate {coordinate.name!r} has no index, so it needs slice(start, stop), "
            f"not {label!r}"
        )
    values = coordinate.values
    if _needs_wrapping(coordinate, label):
        return xr.Variable(coordinate.dims, _match_longitudes(values, label)[0])
    convert = np.datetime64 if values.dtype.kind == "M" else lambda bound: bound
    start, stop = (None if bound is None else convert(bound) for bound in (label.start, label.stop))
    if start is not None and stop is not None and stop < start:
        start, stop = stop, start
    mask = np.ones(values.shape, bool)
    for bound, compare in ((start, np.greater_equal), (stop, np.less_equal)):
        if bound is not None:
            mask &= compare(values, bound)
    return xr.Variable(coordinate.dims, mask)


def _intersect_masks(masks: list[xr.Variable]) -> list[xr.Variable]:
    """Combines those `masks` that have the same dimensions."""
    combined: dict[frozenset[Hashable], xr.Variable] = {}
    for mask in masks:
        key = frozenset(mask.dims)
        combined[key] = combined[key] & mask if key in combined else mask
    return list(combined.values())
