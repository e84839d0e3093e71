"""Applies a slice of labels to a coordinate.

A result is that of xarray, except for three extensions: ascending bounds apply to a coordinate in
any order, a longitude wraps, and fill values never match. What has two meanings is refused.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import NDArray

from cep import _longitudes
from cep._fill_values import find_outlier, find_valid_values, is_monotonic
from cep.errors import InvalidRequestError


def build_locator(labels: NDArray[Any]) -> xr.DataArray:
    """Returns the position of each of the one-dimensional `labels`, indexed by them."""
    return xr.DataArray(np.arange(labels.size), {"label": labels}, "label")


def search_slice(coordinate: xr.DataArray, label: slice, has_index: bool) -> NDArray[np.intp]:
    """Returns the positions in the flattened `coordinate` that `label` selects, in its order."""
    if label.start is None and label.stop is None and coordinate.ndim == 1:
        return np.arange(coordinate.size)[:: label.step]
    is_valid = find_valid_values(coordinate)
    is_complete = is_valid.all()
    values = coordinate.values.ravel() if is_complete else coordinate.values[is_valid]
    valid = xr.DataArray(values, name=coordinate.name, attrs=coordinate.attrs)
    is_descending = partial(_is_descending, coordinate.values, is_valid)
    is_axis = coordinate.ndim == 1 and (has_index or is_monotonic(values))
    if label.step is not None and not is_axis:
        raise InvalidRequestError(
            f"{label} has a step, but {coordinate.name!r} is neither an index nor sorted; "
            "pass slice(start, stop), and apply the step to the result"
        )
    if period := _longitudes.find_period(valid, label):
        _longitudes.check_direction(coordinate.name, label, period, is_descending)
        if has_index and is_axis or label.step is not None:
            selected = _longitudes.search_longitudes(valid, label, period)
        else:
            selected = np.flatnonzero(_longitudes.match_longitudes(valid.values, label, period)[0])
    elif is_axis:
        selected = _search_axis(valid, label)
    else:
        selected = _search_points(valid, label, is_descending)
        if coordinate.ndim == 1 and (label.start is None or label.stop is None):
            _check_against_xarray(valid, label, selected)
    positions = selected if is_complete else np.flatnonzero(is_valid)[selected]
    is_outlier = None if is_axis else find_outlier(coordinate, is_valid)
    if is_outlier is not None and is_outlier.flat[positions].any():
        raise InvalidRequestError(
            f"{label} matches {coordinate.values[is_outlier][0]}, the only value of "
            f"{coordinate.name!r} outside its valid range, which may be a fill value; pass bounds "
            "that exclude it, or the indexes in isel"
        )
    return positions


def _is_descending(values: NDArray[Any], is_valid: NDArray[np.bool_]) -> bool:
    """Returns whether the valid `values` descend along some axis, and ascend along none."""
    if values.ndim == 1:
        values, is_valid = values[is_valid], is_valid[is_valid]
    trends = set()
    for axis in range(values.ndim):
        rows, valid_rows = np.moveaxis(values, axis, 0), np.moveaxis(is_valid, axis, 0)
        is_pair = valid_rows[:-1] & valid_rows[1:]
        ascends = np.less(rows[:-1], rows[1:], where=is_pair, out=np.zeros_like(is_pair))
        descends = np.greater(rows[:-1], rows[1:], where=is_pair, out=np.zeros_like(is_pair))
        trends.add(int(ascends.any()) - int(descends.any()))
    return -1 in trends and 1 not in trends


def _search_axis(coordinate: xr.DataArray, label: slice) -> NDArray[np.intp]:
    """Applies `label` like xarray. Where that finds nothing, it checks the order of the bounds."""
    locator, selected = build_locator(coordinate.values), None
    with suppress(KeyError):
        selected = locator.sel(label=label).values
    if selected is not None and selected.size:
        return selected
    index, is_backward = locator.get_index("label"), (label.step or 1) < 0
    if label.start is not None and label.stop is not None:
        first, last = (label.stop, label.start) if is_backward else (label.start, label.stop)
        if index.is_monotonic_increasing:
            if _precedes(index, last, first):
                raise _build_direction_error(coordinate, label)
        elif index.is_monotonic_decreasing:
            if _precedes(index, last, first):
                first, last = last, first
            elif is_backward and _precedes(index, first, last):
                raise _build_direction_error(coordinate, label)
            return locator[::-1].sel(label=slice(first, last)).values[::-1][:: label.step]
    if selected is None:
        raise InvalidRequestError(
            f"a bound of {label} is not a unique value of {coordinate.name!r}, which does not "
            "ascend; pass its values as bounds, a list of values, or the indexes in isel"
        )
    return selected


def _search_points(
    coordinate: xr.DataArray, label: slice, is_descending: Callable[[], bool]
) -> NDArray[np.intp]:
    """Returns the positions of the values that lie between the bounds, such as curvilinear ones."""
    values, start, stop = coordinate.values, label.start, label.stop
    if (start is None) != (stop is None) and is_descending():
        raise InvalidRequestError(
            f"{label} of the descending coordinate {coordinate.name!r} could mean the values above "
            "its bound or those below; pass both bounds, of which one may be infinite"
        )
    is_numeric = values.dtype.kind in "iuf"
    locator = build_locator(values[:0] if is_numeric else np.unique(values))
    if start is not None and stop is not None and _precedes(locator.indexes["label"], stop, start):
        if not is_descending():
            raise _build_direction_error(coordinate, label)
        start, stop = stop, start
    if not is_numeric:
        # An index interprets a bound such as "2020-02" as a whole period.
        selected = locator.sel(label=slice(start, stop)).values
        return np.flatnonzero(np.isin(np.unique(values, return_inverse=True)[1], selected))
    # A bound that was rounded to the precision of the values matches the one that it names.
    convert = values.dtype.type if values.dtype.kind == "f" else np.asarray
    mask = np.ones(values.shape, bool)
    for bound, compare in ((start, np.greater_equal), (stop, np.less_equal)):
        if bound is not None:
            mask &= compare(values, convert(bound))
    return np.flatnonzero(mask)


def _check_against_xarray(
    coordinate: xr.DataArray, label: slice, selected: NDArray[np.intp]
) -> None:
    """Refuses an open slice of unsorted values that xarray would cut at its bound's position."""
    with suppress(KeyError):
        if not np.array_equal(build_locator(coordinate.values).sel(label=label).values, selected):
            raise InvalidRequestError(
                f"{label} of the unsorted coordinate {coordinate.name!r} could end at the value "
                "or, as in xarray, at the position of its bound; pass both bounds, of which one "
                "may be infinite, or the indexes in isel"
            )


def _precedes(index: pd.Index, earlier: Any, later: Any) -> bool:  # noqa: ANN401
    """Returns whether the bound `earlier`, which may be a period, ends before `later` starts."""
    earlier, later = (
        bound.values[()] if isinstance(bound, xr.DataArray | xr.Variable) else bound
        for bound in (earlier, later)
    )
    if isinstance(index, pd.DatetimeIndex | pd.TimedeltaIndex):
        instants = type(index)([later])
    elif not isinstance(index, xr.CFTimeIndex):
        return bool(earlier < later)
    elif isinstance(later, str):
        instants = xr.date_range(later, periods=1, calendar=index.calendar, use_cftime=True)
    else:
        instants = xr.CFTimeIndex([later])  # type: ignore[no-untyped-call]
    return not range(1)[instants.slice_indexer(None, earlier)]


def _build_direction_error(coordinate: xr.DataArray, label: slice) -> InvalidRequestError:
    return InvalidRequestError(
        f"{label} runs against coordinate {coordinate.name!r}, so it could mean the values between "
        f"its bounds or, as across the end of a year, all others; pass "
        f"{slice(label.stop, label.start, label.step)} for the former, or a list of the values"
    )
