"""Missing times of cftime, which has no value for them. xarray decodes them as the epoch."""

from collections.abc import Mapping
from contextlib import ExitStack
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from cep._fill_values import list_declared_fill_values
from cep._formats import EncodedDataset
from cep.errors import InvalidRequestError


def decode_dataset(url: str, encoded: EncodedDataset, options: Mapping[str, Any]) -> xr.Dataset:
    """Like `xarray.decode_cf`, but refuses an index of cftime values with a missing one."""
    with ExitStack() as stack:
        reads = {
            name: stack.enter_context(array.record_values())
            for name, array in encoded.arrays.items()
        }
        dataset = xr.decode_cf(encoded, **options)
    for name in dataset.xindexes:
        variable = dataset.variables[name]
        if variable.dtype == object and any(_find_missing(variable, v).any() for v in reads[name]):
            raise InvalidRequestError(
                f"coordinate {name!r} of {url} has a missing time, which an index of cftime "
                "values cannot represent; pass decode_times=False"
            )
    return dataset


def mask_missing_times(
    variable: xr.Variable, stored: NDArray[Any], decoded: NDArray[Any]
) -> NDArray[Any]:
    """Returns the `decoded` form of the `stored` values of `variable`, with NaN if missing."""
    if decoded.dtype == object and (is_missing := _find_missing(variable, stored)).any():
        return np.where(is_missing.reshape(decoded.shape), np.nan, decoded)
    return decoded


def _find_missing(variable: xr.Variable, stored: NDArray[Any]) -> NDArray[np.bool_]:
    encoding = variable.encoding
    if stored.dtype.kind not in "iuf" or "since" not in str(encoding.get("units")):
        return np.array(False)
    is_missing = np.isnan(stored)
    for declared in list_declared_fill_values(encoding, encoding):
        is_missing = is_missing | np.isin(stored, declared)
    return np.asarray(is_missing)
