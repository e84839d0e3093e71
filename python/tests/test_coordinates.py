"""The conversion of coordinate ranges to indexes."""

import numpy as np
import pytest
import xarray as xr

from cep._coordinates import find_indexes
from cep.errors import InvalidRequestError

EASTERN, CENTERED, SHIFTED = [0, 90, 180, 270], [-180, -90, 0, 90], [20, 110, 200, 290, 370]
UNSORTED = [0, 90, -180, -90]


@pytest.mark.parametrize(
    ("longitudes", "label", "expected"),
    [
        (EASTERN, slice(180, 360), [180, 270]),
        (EASTERN, slice(-90, 0), [270, 0]),
        (EASTERN, slice(270, 90), [270, 0, 90]),
        (EASTERN, slice(-180, 180), [180, 270, 0, 90]),
        (EASTERN, slice(None, 90), [0, 90]),
        (EASTERN, slice(180, 90, 2), [180, 0]),
        (CENTERED, slice(-180, 180), CENTERED),
        (CENTERED, slice(90, -90), [90, -180, -90]),
        (CENTERED, slice(270, 360), [-90, 0]),
        (SHIFTED, slice(0, 30), [370, 20]),
        (UNSORTED, slice(-90, 90), [-90, 0, 90]),
        (UNSORTED, slice(-100, 10), [-90, 0]),
        (EASTERN, slice(-np.inf, 90), [0, 90]),
        ([0.1, 180.1, 359.9], slice(359.9, 0.1), [359.9, 0.1]),
    ],
)
def test_longitude_ranges(longitudes: list[float], label: slice, expected: list[float]) -> None:
    dataset = xr.Dataset(coords={"lon": np.array(longitudes, "f4")})
    selected = dataset.isel(find_indexes(dataset, {"lon": label}, {})).lon
    np.testing.assert_array_equal(selected, np.array(expected, "f4"))


def test_longitudes_in_other_units_do_not_wrap() -> None:
    dataset = xr.Dataset(coords={"lon": ("lon", [0, 400, 800, 1200], {"units": "km"})})
    assert find_indexes(dataset, {"lon": slice(300, 900)}, {})["lon"].tolist() == [1, 2]


@pytest.mark.parametrize("label", [slice(-5, 15), slice(15, -5)])
def test_curvilinear_range_in_either_direction(label: slice) -> None:
    dataset = xr.Dataset(coords={"nav_lat": (("y", "x"), [[-20, -10], [-10, 0], [10, 20]])})
    assert find_indexes(dataset, {"nav_lat": label}, {})["y"].tolist() == [1, 2]


def test_pointwise_indexers_and_scalar_coordinates_are_rejected() -> None:
    dataset = xr.Dataset(coords={"lon": EASTERN, "depth": 500})
    assert find_indexes(dataset, {"lon": dataset.lon[1:3]}, {})["lon"].tolist() == [1, 2]
    with pytest.raises(InvalidRequestError, match="pointwise"):
        find_indexes(dataset, {"lon": xr.DataArray([0, 90], dims="station")}, {})
    with pytest.raises(InvalidRequestError, match="'depth' is a scalar"):
        find_indexes(dataset, {"depth": slice(0, 200)}, {})
