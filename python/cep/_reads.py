"""One selection of a dataset into memory. Its indexers may be pointwise, as those of xarray."""

import math
from collections.abc import Hashable, Mapping, Sequence
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cep._combination import CombinedDataset
from cep._coordinates import is_pointwise
from cep._indexes import Indexes, convert_to_array
from cep._points import PointSelection
from cep._tiles import ArrayRequest, check_result_size
from cep.errors import InvalidRequestError


class PendingRead:
    """One selection of `combined`, whose values are the results of `requests`."""

    def __init__(
        self,
        combined: CombinedDataset,
        names: list[str] | None,
        labels: Mapping[str, Any],
        positions: Mapping[str, Any],
        method: str | None,
        tolerance: object,
    ) -> None:
        indexes = combined.find_indexes(
            names, _flatten_indexers(labels), _flatten_indexers(positions), method, tolerance
        )
        dataset = combined.dataset
        dimensions = {
            name: dataset.variables[name].dims[0] if name in dataset.variables else name
            for name, item in labels.items()
            if not isinstance(item, slice)
        }
        indexers = {dimensions[k]: item for k, item in labels.items() if is_pointwise(k, item)}
        # As in xarray, a label's coordinate with the name of a selected dimension is replaced.
        selected = {*indexes, *labels}
        indexers = {
            key: item.drop_vars(selected & item.coords.keys()) if hasattr(item, "coords") else item
            for key, item in indexers.items()
        }
        indexers |= {name: item for name, item in positions.items() if is_pointwise(name, item)}
        for dimension, indexer in indexers.items():
            values = indexes[dimension]
            if indexer.dtype == bool or isinstance(values, int) or len(values) != indexer.size:
                raise InvalidRequestError(
                    f"the pointwise indexer of {dimension!r} is a mask, or the slice of a "
                    "curvilinear coordinate omits some of its points"
                )
            indexes[dimension], inverse = np.unique(convert_to_array(values), return_inverse=True)
            indexers[dimension] = indexer.copy(deep=False, data=inverse.reshape(indexer.shape))
        self._subset, self._sources = combined.select_subset(names, indexes)
        self._selections = self._select_points(indexers) if indexers else {}
        self.requests: list[ArrayRequest] = []
        for name, request in self._sources.items():
            self.requests += (
                self._selections[name].requests if name in self._selections else [request]
            )

    def _select_points(self, indexers: Mapping[Hashable, Any]) -> dict[Hashable, PointSelection]:
        """Lets xarray arrange the result, and returns the points of the variables that change."""
        outer = self._subset
        names = [name for name in self._sources if indexers.keys() & outer.variables[name].dims]
        keys = {}
        for name in names:
            variable = outer.variables[name]
            keys[name] = _build_indexers(self._sources[name][1], variable.dims, indexers)
            sizes = {dimension: n for item in keys[name] for dimension, n in item.sizes.items()}
            check_result_size(math.prod(sizes.values()) * variable.dtype.itemsize)
            variable.data = np.broadcast_to(np.int8(0), variable.shape)
        self._subset = outer.isel(indexers, missing_dims="ignore")
        selections = {}
        for name, key in keys.items():
            dimensions = self._subset.variables[name].dims
            arrays = [item.set_dims(dimensions).values for item in key]  # type: ignore[no-untyped-call]
            selections[name] = PointSelection(self._sources[name][0], arrays)
        return selections

    def build_result(self, results: list[NDArray[Any]]) -> xr.Dataset:
        """Returns the selection in memory, given the result of each of `requests`."""
        remaining = iter(results)
        for name in self._sources:
            if (selection := self._selections.get(name)) is None:
                values = next(remaining)
            else:
                values = selection.assemble_values([next(remaining) for _ in selection.requests])
            self._subset.variables[name].data = values
        return self._subset


def _build_indexers(
    outer_key: Sequence[Indexes | int],
    dimensions: Sequence[Hashable],
    indexers: Mapping[Hashable, Any],
) -> list[xr.Variable]:
    """Returns the indexes on each axis, after `indexers` have selected from `outer_key`."""
    remaining, key = iter(dimensions), []
    for item in outer_key:
        if isinstance(item, int):
            key.append(xr.Variable((), item))
        elif (dimension := next(remaining)) in indexers:
            indexer = indexers[dimension]
            key.append(xr.Variable(indexer.dims, convert_to_array(item)[indexer.values]))
        else:
            key.append(xr.Variable([dimension], convert_to_array(item)))
    return key


def _flatten_indexers(indexers: Mapping[str, Any]) -> dict[str, Any]:
    return {k: v.values.ravel() if is_pointwise(k, v) else v for k, v in indexers.items()}
