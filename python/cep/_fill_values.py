"""The values that stand for a missing element, whether or not xarray masks them."""

from collections.abc import Mapping
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

# The constants `NC_FILL_*` of netcdf.h, which an element has until it is written.
DEFAULT_FILL_VALUES = {
    "i1": -127,
    "u1": 255,
    "i2": -32767,
    "u2": 65535,
    "i4": -2147483647,
    "u4": 4294967295,
    "i8": -9223372036854775806,
    "u8": 18446744073709551614,
    "f4": 9.9692099683868690e36,
    "f8": 9.9692099683868690e36,
}


def list_declared_fill_values(
    attributes: Mapping[Any, Any], encoding: Mapping[Any, Any]
) -> list[NDArray[Any]]:
    """Returns `_FillValue` and `missing_value`, except the 0 that Zarr 2 declares by default."""
    is_zarr_2 = "compressors" in encoding and "serializer" not in encoding
    return [
        np.asarray(attributes[name])
        for name in attributes.keys() & {"_FillValue", "missing_value"}
        if not (is_zarr_2 and name == "_FillValue" and attributes[name] == 0)
    ]


def find_valid_values(coordinate: xr.DataArray) -> NDArray[np.bool_]:
    """Returns where `coordinate` has neither NaN, nor a declared or default fill value."""
    values, is_valid = coordinate.values, coordinate.notnull().values
    if values.dtype.kind not in "iuf":
        return is_valid
    # These attributes remain with `mask_and_scale=False`.
    for declared in list_declared_fill_values(coordinate.attrs, coordinate.encoding):
        if declared.dtype.kind in "iuf":
            is_float = values.dtype.kind == "f"
            is_valid &= ~np.isin(values, declared.astype(values.dtype) if is_float else declared)
    if values.dtype.kind == "f":
        # Several files may be promoted to one type, and then have no common encoding.
        is_valid &= values != np.float32(DEFAULT_FILL_VALUES["f4"])
    encoding = coordinate.encoding
    stored_type = np.dtype(encoding.get("dtype", values.dtype))
    default = DEFAULT_FILL_VALUES.get(stored_type.str[1:])
    # A short type may use its whole range, so its default counts only where nothing else can mark
    # an unwritten element: NetCDF exempts bytes, and CF allows none in a dimension's coordinate.
    has_default = stored_type.itemsize > 2 or (
        stored_type.itemsize == 2
        and coordinate.dims != (coordinate.name,)
        and "_FillValue" not in encoding.keys() | coordinate.attrs.keys()
    )
    scale, offset = encoding.get("scale_factor", 1), encoding.get("add_offset", 0)
    is_packed = scale != 1 or offset != 0
    stored = (values.astype(float) - offset) / scale if is_packed else values
    if default is not None and has_default:
        if is_packed:
            is_valid &= ~np.isclose(stored, default, rtol=1e-6, atol=0.4)
        else:
            is_valid &= stored != np.asarray(default, stored_type)
    for outlier in _find_outlier(stored[is_valid], coordinate.attrs):
        is_valid &= stored != outlier
    return is_valid


def _find_outlier(stored: NDArray[Any], attributes: Mapping[Any, Any]) -> NDArray[Any]:
    """Returns the only value that is farther from the valid range than its width, if there is one.

    xarray ignores that range, so many files have a wrong one, such as that of the other convention
    for longitudes. Other values outside it therefore stay valid.
    """
    limits = attributes.get(
        "valid_range", [attributes.get("valid_min"), attributes.get("valid_max")]
    )
    if (limits := np.asarray(limits)).shape != (2,) or limits.dtype.kind not in "iuf":
        return stored[:0]
    lower, upper = limits.astype(float)
    outliers = np.unique(stored[(stored < 2 * lower - upper) | (stored > 2 * upper - lower)])
    return outliers if outliers.size == 1 and lower < upper else stored[:0]
