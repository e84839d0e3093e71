"""Where the variables of each dataset format lie. Each format imports its own libraries."""

import copy
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.backends import AbstractDataStore, BackendArray
from xarray.conventions import CF_RELATED_DATA
from xarray.core import indexing

from cep._indexes import Indexes, build_outer_indexer, convert_to_array, expand_key, split_key
from cep._storage import Read, Storage, execute_reads

Selection: TypeAlias = Sequence[Indexes]
"""The outer product of the indexes on each axis of an array. None of them is empty."""

UNNAMED_VARIABLE = "__values__"
"""The stored name of the variable that xarray names None."""

# These relate variables to each other, or the libraries hide them.
STRUCTURAL_ATTRIBUTES = (
    *CF_RELATED_DATA,
    "coordinates",
    "CLASS",
    "NAME",
    "least_significant_digit",
)
# The array, the selection and the values of this thread's `provide_values`.
_provided: ContextVar[tuple[object, Selection, NDArray[Any]] | None] = ContextVar(
    "provided", default=None
)


def is_plain_attribute(name: str) -> bool:
    """Returns whether the value of the attribute `name` affects at most its own variable."""
    return not name.startswith("_") and name not in STRUCTURAL_ATTRIBUTES


class ReadPlan(NamedTuple):
    """The reads for a selection, and the function that turns their results into its values."""

    reads: list[Read]
    extract_values: Callable[[Sequence[Any]], NDArray[Any]]


class AbsentArray(BackendArray):
    """The shape and type of a variable that several files share. A read of it is an error."""

    def __init__(self, shape: tuple[int, ...], dtype: np.dtype[Any]) -> None:
        self.shape, self.dtype = shape, dtype


class EncodedArray(BackendArray):
    """The values of a variable in one file, before CF decoding. They load on demand."""

    url: str
    """The file or directory that has the values."""
    chunk_shape: Sequence[int]
    """The unit of transfer. It is 1 on each axis if single elements can be read."""

    def __init__(self, storage: Storage, shape: tuple[int, ...], dtype: np.dtype[Any]) -> None:
        self.storage, self.shape = storage, shape
        self.dtype = dtype if dtype.isnative else dtype.newbyteorder("=")
        self.chunk_shape = (1,) * len(shape)
        self.cached_values: NDArray[Any] | None = None
        """All values, if they are in memory."""
        self._recorded: list[NDArray[Any]] | None = None

    def plan_reads(self, selections: Sequence[Selection]) -> list[ReadPlan]:
        """Returns a plan for each of `selections`. It may read the index of the chunks."""
        if (values := self.cached_values) is None:
            return self._plan_reads(selections)

        def plan_copy(selection: Selection) -> ReadPlan:
            return ReadPlan([], lambda _: values[build_outer_indexer(selection)].copy())

        return list(map(plan_copy, selections))

    def _plan_reads(self, selections: Sequence[Selection]) -> list[ReadPlan]:
        raise NotImplementedError

    def plan_whole_read(self) -> ReadPlan | None:
        """Returns a plan for all values that needs no library. May raise `MissingBlocksError`."""
        return None

    @contextmanager
    def open_copy(self, storage: Storage) -> Iterator["EncodedArray"]:
        """Lets another thread plan reads. It reads only the unknown metadata, from `storage`."""
        array = copy.copy(self)
        array.storage = storage
        yield array

    @contextmanager
    def record_values(self) -> Iterator[list[NDArray[Any]]]:
        """Yields a list that receives the result of each read."""
        self._recorded = []
        try:
            yield self._recorded
        finally:
            self._recorded = None

    @contextmanager
    def provide_values(self, selection: Selection, values: NDArray[Any]) -> Iterator[None]:
        """Answers this thread's read of exactly `selection` with `values`, which it has read."""
        token = _provided.set((self, selection, values))
        try:
            yield
        finally:
            _provided.reset(token)

    def __getitem__(self, key: indexing.ExplicitIndexer) -> NDArray[Any]:
        support = indexing.IndexingSupport.OUTER
        values = indexing.explicit_indexing_adapter(key, self.shape, support, self._read_values)
        return np.asarray(values, self.dtype)

    def _read_values(self, key: tuple[Any, ...]) -> NDArray[Any]:
        selection, shape = split_key(expand_key(key, self.shape))
        if 0 in shape:
            return np.empty(shape, self.dtype)
        provided = _provided.get()
        if provided and provided[0] is self and all(map(_are_equal, selection, provided[1])):
            values = provided[2]
        else:
            [plan] = self.plan_reads([selection])
            values = plan.extract_values(execute_reads(self.storage, plan.reads))
            values = np.require(values, requirements="W")
        if self._recorded is not None:
            self._recorded.append(values)
        return values.reshape(shape)


@dataclass
class EncodedDataset(AbstractDataStore):
    """The variables of one file as they are stored. Each takes its values from `arrays`."""

    variables: Mapping[Hashable, xr.Variable]
    arrays: Mapping[Hashable, EncodedArray]
    attributes: Mapping[str, Any]
    encoding: dict[str, Any] = field(default_factory=dict)
    release_handle: Callable[[], None] = lambda: None
    """Closes the library's handle of the file. Each later read then opens one of its own."""
    structure: Hashable = None
    """Unless None, the files that have it differ only in their values and in plain attributes.

    They share each item of `variables` whose attributes are equal.
    """

    def get_variables(self) -> dict[Hashable, xr.Variable]:
        return self.build_variables(self.variables)

    def build_variables(self, names: Iterable[Hashable]) -> dict[Hashable, xr.Variable]:
        """Returns new variables, which read from this file."""
        return {
            name: xr.Variable(
                (variable := self.variables[name]).dims,
                indexing.LazilyIndexedArray(self.arrays[name]),
                variable.attrs,
                variable.encoding,
                fastpath=True,
            )
            for name in names
        }

    def get_attrs(self) -> Mapping[str, Any]:
        return self.attributes

    def get_encoding(self) -> dict[str, Any]:
        return self.encoding


def _are_equal(left: Indexes, right: Indexes) -> bool:
    if isinstance(left, range) and isinstance(right, range):
        return left == right
    return np.array_equal(convert_to_array(left), convert_to_array(right))
