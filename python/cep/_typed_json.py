"""Converts the values in attributes, encodings and indexes to JSON and back, with their types.

The result is data: no field of it names a module, a class or a function.
"""

import base64
import inspect
import math
from collections.abc import Mapping
from typing import Any

import numpy as np
import xarray as xr

from cep.errors import InvalidRequestError

# ruff: noqa: ANN401

_CODER_NAMES = ("CFDatetimeCoder", "CFTimedeltaCoder")
_TEXT_TYPES = {"str": str, "bytes": bytes}
_CONTAINER_TYPES: dict[str, Any] = {
    "list": list,
    "tuple": tuple,
    "set": set,
    "frozenset": frozenset,
}
_TIME_FIELDS = ("year", "month", "day", "hour", "minute", "second", "microsecond")


def encode_value(value: Any) -> Any:
    """Returns None, a bool, a finite number or a text as it is, and else `[tag, field, ...]`."""
    value_type, package = type(value), type(value).__module__.partition(".")[0]
    if value is None or value_type in (bool, int, str):
        return value
    if value_type is float:
        return value if math.isfinite(value) else ["float", repr(value)]
    if value_type is bytes:
        return ["bytes", base64.b64encode(value).decode()]
    if value_type in _CONTAINER_TYPES.values():
        return [value_type.__name__, *map(encode_value, value)]
    if value_type is range:
        return ["range", value.start, value.stop, value.step]
    if isinstance(value, Mapping):
        return ["dict", *([encode_value(key), encode_value(item)] for key, item in value.items())]
    if isinstance(value, type) and value in _TEXT_TYPES.values():
        return ["type", value.__name__]
    if isinstance(value, np.dtype):
        return _encode_dtype(value)
    if isinstance(value, np.generic):
        return ["scalar", encode_value(np.asarray(value))]
    if isinstance(value, np.ndarray):
        items = value.ravel().tolist() if value.dtype.hasobject else value.tobytes()
        return ["array", _encode_dtype(value.dtype), list(value.shape), encode_value(items)]
    if package == "cftime":
        fields = (getattr(value, name) for name in _TIME_FIELDS)
        return ["cftime", value.calendar, value.has_year_zero, *fields]
    if value_type.__name__ in _CODER_NAMES:
        names = inspect.signature(value_type).parameters
        return ["coder", value_type.__name__, *(getattr(value, name) for name in names)]
    if hasattr(value, "codec_id"):
        return ["numcodecs", encode_value(value.get_config())]
    if package in ("zarr", "numcodecs") and hasattr(value, "to_dict"):
        return ["zarr_codec", encode_value(value.to_dict())]
    raise InvalidRequestError(f"the value {value!r} of type {value_type.__name__} cannot be saved")


def decode_value(value: Any) -> Any:
    """Reverses `encode_value`."""
    match value:
        case None | bool() | int() | float() | str():
            return value
        case ["float", text]:
            return float(text)
        case ["bytes", text]:
            return base64.b64decode(text, validate=True)
        case ["list" | "tuple" | "set" | "frozenset" as name, *items]:
            return _CONTAINER_TYPES[name](map(decode_value, items))
        case ["range", start, stop, step]:
            return range(start, stop, step)
        case ["dict", *pairs]:
            return {decode_value(key): decode_value(item) for key, item in pairs}
        case ["type", name]:
            return _TEXT_TYPES[name]
        case ["dtype", description, metadata]:
            dtype = np.dtype(decode_value(description))
            return dtype if metadata is None else np.dtype(dtype, metadata=decode_value(metadata))
        case ["scalar", array]:
            return decode_value(array)[()]
        case ["array", dtype, shape, items]:
            dtype, items = decode_value(dtype), decode_value(items)
            if isinstance(items, bytes):
                return np.frombuffer(items, dtype).reshape(shape).copy()
            return np.fromiter(items, object).astype(dtype).reshape(shape)
        case ["cftime", calendar, has_year_zero, *fields]:
            return _get_date_type(calendar)(*fields, has_year_zero=has_year_zero)
        case ["coder", name, *arguments] if name in _CODER_NAMES:
            return getattr(xr.coders, name)(*arguments)
        case ["numcodecs" | "zarr_codec" as tag, configuration]:
            return _create_codec(tag, decode_value(configuration))
    raise ValueError(f"{value!r:.100} is not an encoded value")


def _encode_dtype(dtype: np.dtype[Any]) -> list[Any]:
    description: object = "T" if dtype.kind == "T" else dtype.str
    if dtype.fields is not None:
        formats, offsets = zip(*(field[:2] for field in dtype.fields.values()), strict=True)
        description = {"names": dtype.names, "formats": formats, "offsets": offsets}
        description |= {"itemsize": dtype.itemsize}
    elif dtype.subdtype is not None:
        description = dtype.subdtype
    return ["dtype", encode_value(description), encode_value(dtype.metadata)]


def _get_date_type(calendar: str) -> Any:
    import cftime

    return {
        "standard": cftime.DatetimeGregorian,
        "proleptic_gregorian": cftime.DatetimeProlepticGregorian,
        "noleap": cftime.DatetimeNoLeap,
        "all_leap": cftime.DatetimeAllLeap,
        "360_day": cftime.Datetime360Day,
        "julian": cftime.DatetimeJulian,
    }[calendar]


def _create_codec(tag: str, configuration: dict[str, Any]) -> object:
    """Looks the codec up as zarr does for the metadata of an array. It decodes nothing."""
    if tag == "numcodecs":
        import numcodecs

        return numcodecs.get_codec(configuration)
    from zarr.registry import get_codec_class

    return get_codec_class(configuration["name"]).from_dict(configuration)
