"""Loads a selection of a dataset in consecutive blocks along one dimension."""

from collections.abc import Callable, Generator, Hashable, Iterable, Iterator
from contextlib import ExitStack, contextmanager

import xarray as xr

from cep._combination import CombinedDataset
from cep._coordinates import DimensionIndexes
from cep._storage import Storage
from cep._tiles import prefetch_arrays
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


def load_blocks(
    storage: Storage,
    combined: CombinedDataset,
    names: list[str] | None,
    blocks: Iterable[DimensionIndexes],
) -> Generator[xr.Dataset, None, None]:
    """Yields each of `blocks`, while the next one arrives."""

    @contextmanager
    def prefetch_block(indexes: DimensionIndexes) -> Iterator[Callable[[], xr.Dataset]]:
        subset, requests = combined.select_subset(names, indexes)
        with prefetch_arrays(storage, list(requests.values())) as wait_for_arrays:

            def wait_for_block() -> xr.Dataset:
                for name, values in zip(requests, wait_for_arrays(), strict=True):
                    subset.variables[name].data = values
                return subset

            yield wait_for_block

    with ExitStack() as current:
        wait_for_current = None
        for indexes in blocks:
            with ExitStack() as following:
                try:
                    wait_for_following = following.enter_context(prefetch_block(indexes))
                except Exception:
                    # The blocks before a failure are delivered.
                    if wait_for_current is not None:
                        yield wait_for_current()
                    raise
                if wait_for_current is not None:
                    yield wait_for_current()
                current.close()
                current.push(following.pop_all())
                wait_for_current = wait_for_following
        if wait_for_current is not None:
            yield wait_for_current()
