"""The values that stand for a missing element, whether or not xarray masks them."""

from collections.abc import Mapping
from contextlib import suppress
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
_RANGE_ATTRIBUTES = {"valid_range", "valid_min", "valid_max"}


def list_declared_fill_values(
    attributes: Mapping[Any, Any], encoding: Mapping[Any, Any]
) -> list[NDArray[Any]]:
    """Returns `_FillValue` and `missing_value`, except the 0 that Zarr 2 declares by default."""
    is_zarr_2 = "compressors" in encoding and "serializer" not in encoding
    return [
        np.asarray(attributes[name])
        for name in attributes.keys() & {"_FillValue", "missing_value"}
        if attributes[name] is not None
        and not (is_zarr_2 and name == "_FillValue" and attributes[name] == 0)
    ]


def find_valid_values(coordinate: xr.DataArray) -> NDArray[np.bool_]:
    """Returns where `coordinate` has neither NaN, nor a declared or default fill value."""
    values, is_valid = coordinate.values, coordinate.notnull().values
    if values.dtype.kind not in "iuf":
        return is_valid
    encoding, stored = coordinate.encoding, _restore_stored_values(coordinate)
    is_packed = _get_packing(coordinate) != (1, 0)
    # xarray masks none with `mask_and_scale=False`, nor one whose type differs from the variable's.
    declarations = coordinate.attrs if is_packed else encoding | coordinate.attrs
    for declared in list_declared_fill_values(declarations, encoding):
        with suppress(ValueError):
            is_exact = values.dtype.kind != "f" and declared.dtype.kind in "iuf"
            for fill_value in (declared if is_exact else declared.astype(values.dtype)).flat:
                is_valid &= values != fill_value
    if values.dtype.kind == "f":
        # Several files may be promoted to one type, and then have no common encoding.
        is_valid &= values != np.float32(DEFAULT_FILL_VALUES["f4"])
    stored_type = np.dtype(encoding.get("dtype", values.dtype))
    default = DEFAULT_FILL_VALUES.get(stored_type.str[1:])
    # A short type may use its whole range, so its default counts only where nothing else can mark
    # an unwritten element. NetCDF exempts bytes, and in a sorted index each element is a value.
    has_default = stored_type.itemsize > 2 or (
        stored_type.itemsize == 2
        and not (coordinate.dims == (coordinate.name,) and is_monotonic(values))
        and "_FillValue" not in encoding.keys() | coordinate.attrs.keys()
    )
    if default is not None and has_default:
        if is_packed:
            is_valid &= ~np.isclose(stored, default, rtol=1e-6, atol=0.4)
        else:
            is_valid &= stored != np.asarray(default, stored_type)
    if (is_outlier := find_outlier(coordinate, is_valid, margin=1)) is not None:
        is_valid &= ~is_outlier
    return is_valid


def find_outlier(
    coordinate: xr.DataArray, is_valid: NDArray[np.bool_], margin: float
) -> NDArray[np.bool_] | None:
    """Returns where the only value is that exceeds the valid range by `margin` times its width.

    xarray ignores that range, so many files have a wrong one, such as that of the other convention
    for longitudes. Several values outside it are therefore no fill values.
    """
    attributes = coordinate.attrs
    if not (attributes.keys() & _RANGE_ATTRIBUTES and coordinate.dtype.kind in "iuf"):
        return None
    stored = _restore_stored_values(coordinate)
    if not (values := stored[is_valid]).size:
        return None
    defaults = attributes.get("valid_min", values.min()), attributes.get("valid_max", values.max())
    limits = np.asarray(attributes.get("valid_range", defaults))
    if limits.shape != (2,) or limits.dtype.kind not in "iuf":
        return None
    lower, upper = limits.astype(float)
    distance = margin * (upper - lower)
    outliers = np.unique(values[(values < lower - distance) | (values > upper + distance)])
    return np.asarray(stored == outliers[0]) if outliers.size == 1 and lower < upper else None


def is_monotonic(values: NDArray[Any]) -> bool:
    """Returns whether the one-dimensional `values` never descend, or never ascend."""
    return bool(np.all(values[:-1] <= values[1:]) or np.all(values[:-1] >= values[1:]))


def _get_packing(coordinate: xr.DataArray) -> tuple[Any, Any]:
    """Returns the scale factor and the offset that decoding has applied."""
    return coordinate.encoding.get("scale_factor", 1), coordinate.encoding.get("add_offset", 0)


def _restore_stored_values(coordinate: xr.DataArray) -> NDArray[Any]:
    (scale, offset), values = _get_packing(coordinate), coordinate.values
    return values if (scale, offset) == (1, 0) else (values.astype(float) - offset) / scale
