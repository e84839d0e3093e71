"""Converts coordinate values and their ranges to indexes along dimensions."""

from collections.abc import Callable, Hashable, Mapping
from typing import Any, TypeAlias

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cep._fill_values import find_valid_values
from cep._indexes import Indexes, compress_indexes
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
    masks = []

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
    # Indexes come first, since they narrow the files whose other coordinates must agree.
    for name, label in sorted(labels.items(), key=lambda item: item[0] not in dataset.xindexes):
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
    for mask in _intersect_masks(masks):
        selected = {name: indexes[name] for name in mask.dims if name in indexes}
        if len(selected) < mask.ndim:
            # WRF's `XLAT` has the dimension of time too, which has an indexer of its own.
            mask = mask.isel({name: np.asarray(indexes.pop(name), np.intp) for name in selected})
            indexes |= {name: item for name, item in selected.items() if isinstance(item, int)}
        else:
            selected = {}
        for dimension in mask.dims:
            others = [other for other in mask.dims if other != dimension]
            candidates = selected.get(dimension, range(mask.sizes[dimension]))
            add_indexes(dimension, np.asarray(candidates, np.intp)[mask.any(others).values])
    return indexes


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
    """Combines those `masks` that have the same dimensions."""
    combined: dict[frozenset[Hashable], xr.Variable] = {}
    for mask in masks:
        key = frozenset(mask.dims)
        combined[key] = combined[key] & mask if key in combined else mask
    return list(combined.values())
