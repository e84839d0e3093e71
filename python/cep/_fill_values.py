"""The values that stand for a missing element, whether or not xarray masks them."""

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


def find_valid_values(coordinate: xr.DataArray) -> NDArray[np.bool_]:
    """Returns where `coordinate` has neither NaN, nor a declared or default fill value."""
    values, is_valid = coordinate.values, coordinate.notnull().values
    if values.dtype.kind not in "iuf":
        return is_valid
    # These attributes remain with `mask_and_scale=False`.
    for name in coordinate.attrs.keys() & {"_FillValue", "missing_value"}:
        if (declared := np.asarray(coordinate.attrs[name])).dtype.kind in "iuf":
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
    if default is not None and has_default:
        scale, offset = encoding.get("scale_factor", 1), encoding.get("add_offset", 0)
        if scale == 1 and offset == 0:
            is_valid &= values != np.asarray(default, stored_type)
        else:
            stored = (values.astype(float) - offset) / scale
            is_valid &= ~np.isclose(stored, default, rtol=1e-6, atol=0.4)
    return is_valid
