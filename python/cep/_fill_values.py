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
RANGE_ATTRIBUTES = ("valid_range", "valid_min", "valid_max")
# A value may exceed its valid range by this fraction of the width because of rounding.
_ROUNDING_MARGIN = 1e-4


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
    has_own_fill_value = "_FillValue" in encoding.keys() | coordinate.attrs.keys()
    # Integers may use their whole range, so their default counts only where nothing else can mark
    # an unwritten element. NetCDF exempts bytes, and in a sorted index each short one is a value.
    is_sorted_index = coordinate.dims == (coordinate.name,) and is_monotonic(values)
    if default is None or (
        stored_type.kind != "f"
        and (has_own_fill_value or stored_type.itemsize <= (2 if is_sorted_index else 1))
    ):
        return is_valid
    if stored_type.kind == "f" and is_packed:
        is_valid &= ~np.isclose(stored, default, rtol=1e-6)
    elif stored_type.kind == "f" or values.dtype.kind != "f" and not is_packed:
        is_valid &= stored != np.asarray(default, stored_type)
    elif _resolves_integers(coordinate, default):
        is_valid &= abs(stored - default) >= 0.5
    return is_valid


def _resolves_integers(coordinate: xr.DataArray, stored_value: float) -> bool:
    """Returns whether the decoded `stored_value` is distinct from its decoded neighbors."""
    scale, offset = map(float, _get_packing(coordinate))
    magnitude = max(abs(stored_value * scale), abs(stored_value * scale + offset))
    float_type = coordinate.dtype.type if coordinate.dtype.kind == "f" else np.float64
    return bool(2 * np.spacing(float_type(magnitude)) < abs(scale))


def find_outlier(coordinate: xr.DataArray, is_valid: NDArray[np.bool_]) -> NDArray[np.bool_] | None:
    """Returns where the only value is that exceeds the valid range. It may be a fill value.

    xarray ignores that range, so many files have a wrong one, such as that of the other convention
    for longitudes. Several values outside it are therefore no fill values.
    """
    attributes = coordinate.attrs
    if not (attributes.keys() & RANGE_ATTRIBUTES and coordinate.dtype.kind in "iuf"):
        return None
    stored = _restore_stored_values(coordinate)
    if not (values := stored[is_valid]).size:
        return None
    defaults = attributes.get("valid_min", values.min()), attributes.get("valid_max", values.max())
    limits = np.asarray(attributes.get("valid_range", defaults))
    if limits.shape != (2,) or limits.dtype.kind not in "iuf":
        return None
    lower, upper = limits.astype(float)
    distance = _ROUNDING_MARGIN * (upper - lower)
    outliers = np.unique(values[(values < lower - distance) | (values > upper + distance)])
    return np.asarray(stored == outliers[0]) if outliers.size == 1 and lower < upper else None


def find_constant_patches(values: NDArray[Any]) -> NDArray[np.bool_]:
    """Returns where curvilinear `values` have an integer that fills a block of 2 x 2 points.

    A grid has no such block, so that is probably an undeclared fill value. NEMO writes 0 or -1 for
    the subdomains that it has left out.
    """
    if values.ndim < 2 or values.dtype.kind not in "iuf":
        return np.zeros(values.shape, bool)
    equal_rows = values[..., 1:, :] == values[..., :-1, :]
    equal_columns = values[..., 1:] == values[..., :-1]
    # The position of a fixed station is constant along the axis of time.
    if equal_rows.all() or equal_columns.all():
        return np.zeros(values.shape, bool)
    is_corner = equal_rows[..., 1:] & equal_rows[..., :-1] & equal_columns[..., 1:, :]
    candidates = np.unique(values[..., 1:, 1:][is_corner])
    return np.isin(values, candidates[candidates == np.round(candidates)])


def is_monotonic(values: NDArray[Any]) -> bool:
    """Returns whether the one-dimensional `values` never descend, or never ascend."""
    return bool(np.all(values[:-1] <= values[1:]) or np.all(values[:-1] >= values[1:]))


def _get_packing(coordinate: xr.DataArray) -> tuple[Any, Any]:
    """Returns the scale factor and the offset that decoding has applied."""
    return coordinate.encoding.get("scale_factor", 1), coordinate.encoding.get("add_offset", 0)


def _restore_stored_values(coordinate: xr.DataArray) -> NDArray[Any]:
    (scale, offset), values = _get_packing(coordinate), coordinate.values
    return values if (scale, offset) == (1, 0) else (values.astype(float) - offset) / scale
