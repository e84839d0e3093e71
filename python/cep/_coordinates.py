"""Converts coordinate values and their ranges to indexes along dimensions."""

import functools
import operator
from collections.abc import Callable, Hashable, Mapping
from typing import Any, TypeAlias

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cep._fill_values import find_constant_patches, find_valid_values
from cep._indexes import Indexes, compress_indexes
from cep._longitudes import is_geographic
from cep._slices import build_locator, search_slice
from cep.errors import InvalidRequestError

DimensionIndexes: TypeAlias = dict[Hashable, Indexes | int]
"""The indexes of some dimensions, in the order of the result. An integer drops its dimension."""


def find_indexes(
    dataset: xr.Dataset,
    load_coordinate: Callable[[Hashable, DimensionIndexes], xr.Variable],
    labels: Mapping[str, Any],
    positions: Mapping[str, Any],
    method: str | None = None,
    tolerance: object = None,
) -> DimensionIndexes:
    """Returns the indexes that `labels` and `positions` select, like `sel` and `isel` of xarray.

    `method` and `tolerance` apply to the labels that are not slices. `load_coordinate` returns all
    values of a coordinate, from the files that the indexes found so far select.
    """
    indexes: DimensionIndexes = {}
    # The second list lacks the points that may be fill values of the coordinates `patch_names`.
    masks, certain_masks, patch_names = [], [], []

    def add_indexes(dimension: Hashable, values: NDArray[np.intp] | range) -> None:
        if dimension in indexes or not isinstance(values, range) and values.ndim > 1:
            raise InvalidRequestError(
                f"dimension {dimension!r} needs exactly one scalar, slice or list"
            )
        is_scalar = not isinstance(values, range) and values.ndim == 0
        indexes[dimension] = int(np.asarray(values)) if is_scalar else compress_indexes(values)

    for name, indexer in (*positions.items(), *labels.items()):
        if is_pointwise(name, indexer):
            raise InvalidRequestError(
                f"the indexer of {name!r} has the dimensions {indexer.dims}, but only reads into "
                "memory take pointwise indexers; pass its values, and select from the result"
            )
    for name, position in positions.items():
        if name not in dataset.sizes:
            raise KeyError(f"isel names {name!r}; the dimensions are {list(dataset.sizes)}")
        add_indexes(name, _resolve_position(name, position, dataset.sizes[name]))
    # Masks come last, since the others narrow the files whose coordinates must agree.
    for name in sorted(labels, key=lambda k: (k not in dataset.xindexes, type(labels[k]) is slice)):
        label = labels[name]
        if name not in dataset.variables:
            if name not in dataset.sizes:
                raise KeyError(f"sel names {name!r}; the coordinates are {list(dataset.coords)}")
            add_indexes(name, _resolve_position(name, label, dataset.sizes[name]))
            continue
        variable = load_coordinate(name, indexes)
        coordinate = xr.DataArray(variable, name=name)
        coordinate.encoding = variable.encoding
        _check_label(coordinate, label)
        if not isinstance(label, slice):
            add_indexes(coordinate.dims[0], _search_labels(coordinate, label, method, tolerance))
            continue
        selected_positions = search_slice(coordinate, label, name in dataset.xindexes)
        if name in dataset.xindexes or label.step is not None:
            add_indexes(coordinate.dims[0], selected_positions)
        else:
            is_selected = np.zeros(coordinate.shape, bool)
            is_selected.reshape(-1)[selected_positions] = True
            masks.append(xr.Variable(coordinate.dims, is_selected))
            if is_geographic(coordinate):
                is_patch = is_selected & find_constant_patches(coordinate.values)
                patch_names += [name] if is_patch.any() else []
                is_selected = is_selected & ~is_patch
            certain_masks.append(xr.Variable(coordinate.dims, is_selected))
    # WRF's `XLAT` has the dimension of time too, which may have an indexer of its own.
    for mask in masks:
        if indexes.keys() >= set(mask.dims):
            add_indexes(mask.dims[0], range(0))
    result = indexes | _apply_masks(masks, indexes)
    if patch_names and not _are_equal(result, indexes | _apply_masks(certain_masks, indexes)):
        raise InvalidRequestError(
            f"the slice of {min(patch_names)!r} matches a value that is constant over a block of "
            "points, which may be an undeclared fill value; pass bounds that exclude it, or the "
            "indexes in isel"
        )
    return result


def _apply_masks(masks: list[xr.Variable], indexes: DimensionIndexes) -> DimensionIndexes:
    """Returns the indexes of each dimension that have a point within `indexes` and all `masks`."""
    keys = {name: np.asarray(item, np.intp) for name, item in indexes.items() if masks}
    result: DimensionIndexes = {}
    for mask in _intersect_masks([item.isel(keys, missing_dims="ignore") for item in masks]):
        for dimension in mask.dims:
            others = [other for other in mask.dims if other != dimension]
            candidates = keys.get(dimension, np.arange(mask.sizes[dimension]))
            result[dimension] = compress_indexes(candidates[mask.any(others).values])
    return result


def _are_equal(left: DimensionIndexes, right: DimensionIndexes) -> bool:
    return all(np.array_equal(item, right[dimension]) for dimension, item in left.items())


def is_pointwise(name: Hashable, indexer: object) -> bool:
    """Returns whether the `indexer` of the coordinate or dimension `name` has other dimensions."""
    return isinstance(indexer, xr.DataArray | xr.Variable) and indexer.dims not in ((), (name,))


def _strip_dimension(indexer: object) -> object:
    return indexer.values if isinstance(indexer, xr.DataArray | xr.Variable) else indexer


def _resolve_position(name: str, position: object, length: int) -> NDArray[np.intp] | range:
    if isinstance(position, slice):
        return range(length)[position]
    values = np.asarray(position)
    if values.dtype == np.bool_ and values.shape == (length,):
        return np.flatnonzero(values)
    if values.size and (
        values.dtype.kind not in "iu" or not -length <= values.min() <= values.max() < length
    ):
        raise IndexError(
            f"{position!r} is not an index, slice, list or mask of dimension {name!r}, "
            f"which has length {length}"
        )
    return np.asarray(values.astype(np.intp) % max(length, 1))


def _check_label(coordinate: xr.DataArray, label: object) -> None:
    if coordinate.ndim == 0:
        raise InvalidRequestError(
            f"coordinate {coordinate.name!r} is a scalar, so sel cannot use it"
        )
    if coordinate.ndim > 1 and not isinstance(label, slice):
        raise InvalidRequestError(
            f"coordinate {coordinate.name!r} has no index, so it needs slice(start, stop), "
            f"not {label!r}"
        )
    if isinstance(label, tuple):
        raise InvalidRequestError(
            f"sel has the tuple {label!r} for {coordinate.name!r}; pass a slice or a list"
        )


def _search_labels(
    coordinate: xr.DataArray, label: object, method: str | None, tolerance: object
) -> NDArray[np.intp]:
    """Returns the position of a value, or those of a list, in a one-dimensional coordinate."""
    locator = build_locator(coordinate.values)
    if method is not None:
        locator = locator[find_valid_values(coordinate)]
    try:
        return locator.sel({"label": _strip_dimension(label)}, method, tolerance).values
    except KeyError:
        hint = "; pass method='nearest'" if method is None else f" with method={method!r}"
        raise KeyError(f"coordinate {coordinate.name!r} has no match for {label!r}{hint}") from None


def _intersect_masks(masks: list[xr.Variable]) -> list[xr.Variable]:
    """Combines `masks` until no two of them have a common dimension."""
    combined: list[xr.Variable] = []
    for mask in masks:
        related = [item for item in combined if not set(item.dims).isdisjoint(mask.dims)]
        combined = [item for item in combined if set(item.dims).isdisjoint(mask.dims)]
        combined.append(functools.reduce(operator.and_, related, mask))
    return combined
