"""Loads a selection of a dataset in consecutive blocks along one dimension."""

import itertools
from collections.abc import Generator, Hashable, Iterable, Iterator
from contextlib import suppress

import xarray as xr

from cep._combination import CombinedDataset
from cep._coordinates import DimensionIndexes
from cep._storage import Storage
from cep._tiles import Prefetch
from cep.errors import InvalidRequestError


def split_indexes(
    dataset: xr.Dataset, indexes: DimensionIndexes, dimension: Hashable, size: int
) -> Iterator[DimensionIndexes]:
    """Divides `indexes` of `dataset` into blocks of `size` indexes of `dimension`."""
    if size < 1:
        raise InvalidRequestError(f"size is {size}; a block needs at least 1 index")
    if dimension not in dataset.sizes:
        raise KeyError(f"dimension is {dimension!r}; the variables have {list(dataset.sizes)}")
    selected = indexes.get(dimension, range(dataset.sizes[dimension]))
    if isinstance(selected, int):
        raise InvalidRequestError(f"the selection drops dimension {dimension!r}; select a list")
    starts = range(0, len(selected), size)
    return ({**indexes, dimension: selected[start : start + size]} for start in starts)


class _BlockPrefetch(Prefetch):
    """The reads of the variables `names` of `combined` at `indexes`."""

    def __init__(
        self,
        storage: Storage,
        combined: CombinedDataset,
        names: list[str] | None,
        indexes: DimensionIndexes,
    ) -> None:
        self._subset, self._requests = combined.select_subset(names, indexes)
        super().__init__(storage, list(self._requests.values()))

    def wait_for_block(self) -> xr.Dataset:
        for name, values in zip(self._requests, self.wait_for_arrays(), strict=True):
            self._subset.variables[name].data = values
        return self._subset


def load_blocks(
    storage: Storage,
    combined: CombinedDataset,
    names: list[str] | None,
    blocks: Iterable[DimensionIndexes],
) -> Generator[xr.Dataset, None, None]:
    """Yields each of `blocks`, while the next one arrives.

    A prefetch that has failed before the caller asks for its block is repeated.
    """
    following: _BlockPrefetch | None = None
    try:
        for indexes, following_indexes in itertools.pairwise(itertools.chain(blocks, [None])):
            assert indexes is not None
            if following is None or following.has_failed():
                following = _BlockPrefetch(storage, combined, names, indexes)
            with following as current:
                following = None
                if following_indexes is not None:
                    with suppress(Exception):
                        following = _BlockPrefetch(storage, combined, names, following_indexes)
                yield current.wait_for_block()
    finally:
        if following is not None:
            following.close()
