"""Decodes times. cftime has no value for a missing one, which xarray decodes as the epoch."""

from collections.abc import Hashable, Iterable, Mapping
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.coding.times import decode_cf_datetime

from cep._fill_values import list_declared_fill_values
from cep.errors import InvalidRequestError

_CONVERSION_ATTRIBUTES = {"_Unsigned", "add_offset", "dtype", "missing_value", "scale_factor"}


def has_time_units(attributes: Mapping[Any, Any]) -> bool:
    """Returns whether xarray decodes a variable with `attributes` as times."""
    return isinstance(units := attributes.get("units"), str) and "since" in units


def decode_plain_times(
    stored: NDArray[Any], attributes: Mapping[Any, Any], options: Mapping[str, Any]
) -> NDArray[Any] | None:
    """Returns the times of `xarray.decode_cf(**options)` in a quarter of its time.

    The result is None if the values need any other conversion, or are invalid.
    """
    coder, use_cftime = options.get("decode_times", True), options.get("use_cftime")
    if coder is True and not isinstance(use_cftime, Mapping):
        coder = xr.coders.CFDatetimeCoder(use_cftime)
    if (
        not isinstance(coder, xr.coders.CFDatetimeCoder)
        or not has_time_units(attributes)
        or not _CONVERSION_ATTRIBUTES.isdisjoint(attributes)
        or stored.dtype.kind not in "iuf"
        or (
            np.isnan(stored) | (stored == np.ravel(attributes.get("_FillValue", np.nan))[:, None])
        ).any()
    ):
        return None
    units, calendar = attributes["units"], attributes.get("calendar")
    try:
        return decode_cf_datetime(stored, units, calendar, coder.use_cftime, coder.time_unit)
    except (ArithmeticError, LookupError, TypeError, ValueError):
        return None


def check_index_times(
    url: str, name: Hashable, variable: xr.Variable, stored: Iterable[NDArray[Any]]
) -> None:
    """Refuses an index of cftime values if one of its `stored` values is missing."""
    if variable.dtype == object and any(_find_missing(variable, part).any() for part in stored):
        raise InvalidRequestError(
            f"coordinate {name!r} of {url} has a missing time, which an index of cftime "
            "values cannot represent; pass decode_times=False"
        )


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
