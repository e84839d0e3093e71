"""The conversion of coordinate ranges to indexes."""

import itertools
import random
from collections.abc import Sequence

import numpy as np
import pytest
import xarray as xr

from cep import _coordinates
from cep.errors import InvalidRequestError

EASTERN, CENTERED, SHIFTED = [0, 90, 180, 270], [-180, -90, 0, 90], [20, 110, 200, 290, 370]
UNSORTED, CYCLIC = [0, 90, -180, -90], [0, 90, 180, 270, 360]


def find_indexes(
    dataset: xr.Dataset, labels: dict[str, object], positions: dict[str, object]
) -> _coordinates.DimensionIndexes:
    return _coordinates.find_indexes(
        dataset, lambda name, _: dataset.variables[name], labels, positions
    )


@pytest.mark.parametrize(
    ("longitudes", "label", "expected"),
    [
        (EASTERN, slice(180, 360), [180, 270, 0]),
        (EASTERN, slice(0, 360), EASTERN),
        (EASTERN, slice(180, 0, -1), [180, 90, 0]),
        (CYCLIC, slice(0, 360), CYCLIC),
        (CYCLIC, slice(0, 90), [0, 90]),
        (CYCLIC, slice(270, 90), [270, 360, 90]),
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
    selected = dataset.lon.values[find_indexes(dataset, {"lon": label}, {})["lon"]]
    np.testing.assert_array_equal(selected, np.array(expected, "f4"))


@pytest.mark.parametrize("attributes", [{"units": "km"}, {}])
def test_longitudes_in_other_units_do_not_wrap(attributes: dict[str, str]) -> None:
    dataset = xr.Dataset(coords={"lon": ("lon", [0, 400, 800, 1200], attributes)})
    assert list(find_indexes(dataset, {"lon": slice(300, 900)}, {})["lon"]) == [1, 2]


@pytest.mark.parametrize("dimension", ["lon", "x"])
def test_longitudes_in_unknown_units_refuse_slices_that_would_wrap(dimension: str) -> None:
    dataset = xr.Dataset(coords={"lon": (dimension, EASTERN, {"units": "E"})})
    assert list(find_indexes(dataset, {"lon": slice(-10, 100)}, {})[dimension]) == [0, 1]
    for label in slice(260, 100), slice(-100, 100):
        with pytest.raises(InvalidRequestError, match="would wrap if its units"):
            find_indexes(dataset, {"lon": label}, {})


@pytest.mark.parametrize(
    ("sign", "label", "expected"),
    [
        (1, slice(-5, 15), [1, 2]),
        (1, slice(None, -5), [0, 1]),
        (1, slice(15, -5), "runs against"),
        (1, slice(-5, 15, 2), "has a step"),
        (-1, slice(-15, 5), [1, 2]),
        (-1, slice(5, -15), [1, 2]),
        (-1, slice(-np.inf, -5), [2]),
        (-1, slice(None, -5), "pass both bounds"),
    ],
)
def test_curvilinear_ranges(sign: int, label: slice, expected: list[int] | str) -> None:
    values = sign * np.array([[-20, -10], [-10, 0], [10, 20], [np.nan, np.nan]])
    values[3, 0] = 9.969209968386869e36
    dataset = xr.Dataset(coords={"nav_lat": (("y", "x"), values)})
    if isinstance(expected, str):
        with pytest.raises(InvalidRequestError, match=expected):
            find_indexes(dataset, {"nav_lat": label}, {})
    else:
        assert list(find_indexes(dataset, {"nav_lat": label}, {})["y"]) == expected


@pytest.mark.parametrize(
    ("longitudes", "label", "expected"),
    [
        (range(1, 721), slice(1, 500), range(1, 501)),
        (range(1, 721), slice(0, 100), range(1, 101)),
        (range(1, 385), slice(1, 370), range(1, 371)),
        (range(1, 385), slice(0, 100), None),
        (range(1, 721), slice(700, 20), None),
        (range(1, 101), slice(300, 400), None),
        (range(350), slice(-20, 20), None),
        (range(1, 101), slice(-20, 20), range(1, 21)),
        (range(1, 361), slice(-1, 1), [1, 359, 360]),
        ([-180, 0, 170, 180], slice(160, 200), [-180, 170, 180]),
        (range(-2, 363), slice(0, 361), range(362)),
        (range(-2, 363), slice(358, 1), range(358, 362)),
        ([10, -999, 85, 350], slice(70, 90), [85]),
        ([10, -999, 85, 350], slice(-20, 20), None),
        ([10, -170, 350, 190], slice(180, 200), None),
        (range(0, 360, 90), slice(360, 0), None),
    ],
)
def test_only_plausible_longitudes_wrap(
    longitudes: Sequence[int], label: slice, expected: Sequence[int] | None
) -> None:
    coordinate = xr.Variable("x", np.array(longitudes), {"units": "degrees_east"})
    if expected is None:
        with pytest.raises(InvalidRequestError, match="; pass "):
            select_values(coordinate, "lon", label)
    else:
        assert select_values(coordinate, "lon", label) == list(expected)


@pytest.mark.parametrize(("dimension", "expected"), [("channel", [65534, 65535]), ("x", [65534])])
def test_short_default_fill_value_is_valid_in_an_index(dimension: str, expected: list[int]) -> None:
    coordinate = xr.Variable(dimension, np.array([1, 65534, 65535], "u2"))
    assert select_values(coordinate, "channel", slice(2, None)) == expected


@pytest.mark.parametrize(
    "limits", [{"valid_range": [-180, 180]}, {"valid_min": 0, "valid_max": 360}]
)
def test_value_far_outside_the_valid_range_is_never_dropped(limits: dict[str, object]) -> None:
    coordinate = xr.Variable("x", [10, -999, 85, 150, -999], limits)
    assert select_values(coordinate, "lon", slice(0, 90)) == [10, 85]
    with pytest.raises(InvalidRequestError, match="may be a fill value"):
        select_values(coordinate, "lon", slice(None, 50))
    index = xr.Variable("z", [0, 10, 9999], limits)
    assert select_values(index, "z", slice(5, None)) == [10, 9999]


def test_nearest_value_is_no_fill_value() -> None:
    dataset = xr.Dataset(coords={"z": ("k", [5, -999, 50], {"_FillValue": -999})})
    indexes = _coordinates.find_indexes(
        dataset, lambda name, _: dataset.variables[name], {"z": -900}, {}, "nearest"
    )
    assert indexes == {"k": 0}


def test_pointwise_indexers_and_scalar_coordinates_are_rejected() -> None:
    dataset = xr.Dataset(coords={"lon": EASTERN, "depth": 500})
    assert list(find_indexes(dataset, {"lon": dataset.lon[1:3]}, {})["lon"]) == [1, 2]
    with pytest.raises(InvalidRequestError, match="pointwise"):
        find_indexes(dataset, {"lon": xr.DataArray([0, 90], dims="station")}, {})
    with pytest.raises(InvalidRequestError, match="'depth' is a scalar"):
        find_indexes(dataset, {"depth": slice(0, 200)}, {})


def select_values(coordinate: xr.Variable, name: str, label: object) -> list[object]:
    dataset = xr.Dataset(coords={name: coordinate})
    [indexes] = find_indexes(dataset, {name: label}, {}).values()
    return coordinate.values[list(indexes)].tolist()


@pytest.mark.parametrize(
    ("name", "attributes"),
    [
        ("Longitude", {"units": "degrees"}),
        ("LON", {}),
        ("lon_rho", {}),
        ("XC", {"units": "degrees_east"}),
        ("XC", {"units": "degrees", "long_name": "longitude"}),
        ("rlon", {"units": "degrees", "standard_name": "grid_longitude"}),
    ],
)
def test_longitude_is_recognized(name: str, attributes: dict[str, str]) -> None:
    coordinate = xr.Variable(name, np.arange(0, 360, 10), attributes)
    assert select_values(coordinate, name, slice(340, 20)) == [340, 350, 0, 10, 20]


@pytest.mark.parametrize("dimension", ["own", "column"])
@pytest.mark.parametrize(
    ("name", "attributes"),
    [("XC", {"units": "degrees"}), ("XC", {}), ("glamt", {}), ("phi", {}), ("a", {"units": "rad"})],
)
def test_reversed_slice_of_a_possible_longitude_is_rejected(
    name: str, attributes: dict[str, str], dimension: str
) -> None:
    values = np.arange(0, 360, 10)
    coordinate = xr.Variable(name if dimension == "own" else dimension, values, attributes)
    assert select_values(coordinate, name, slice(20, 40)) == [20, 30, 40]
    with pytest.raises(ValueError, match="could mean the values between its bounds"):
        select_values(coordinate, name, slice(340, 20))


def test_reversed_slice_of_a_descending_longitude_is_rejected() -> None:
    coordinate = xr.Variable("lon", EASTERN[::-1])
    assert select_values(coordinate, "lon", slice(90, 180)) == [180, 90]
    assert select_values(coordinate, "lon", slice(-90, 90)) == [270, 0, 90]
    with pytest.raises(ValueError, match="descending longitude"):
        select_values(coordinate, "lon", slice(180, 90))


@pytest.mark.parametrize(
    ("name", "units"), [("YC", "degrees"), ("Latitude", "degrees"), ("x", "m"), ("depth", "")]
)
def test_reversed_slices_need_a_descending_coordinate(name: str, units: str) -> None:
    coordinate = xr.Variable(name, np.arange(0, 90, 10), {"units": units})
    for label in (slice(40, 20), slice(20, 40)):
        assert select_values(coordinate[::-1], name, label) == [40, 30, 20]
    with pytest.raises(ValueError, match=r"pass slice\(20, 40, None\)"):
        select_values(coordinate, name, slice(40, 20))


@pytest.mark.parametrize("seed", range(60))
def test_longitude_ranges_match_integer_arithmetic(seed: int) -> None:
    """All positions are in hundredths of a degree."""
    generator = random.Random(seed)
    step, first = generator.choice([5, 10, 25, 100]), generator.choice([0, -18000, 7300, -28000])
    positions = np.arange(first, first + 36000, step)
    values = generator.choice(
        [
            positions / 100,
            np.arange(first / 100, first / 100 + 359.99, step / 100),
            np.cumsum([first / 100, *[step / 100] * (len(positions) - 1)]),
        ]
    )
    units, scale = generator.choice([("degrees_east", 1), ("radians", np.pi / 180)])
    values = (values * scale).astype(generator.choice(["f4", "f8"]))
    values = values.astype(generator.choice([values.dtype, "f8"]))
    dimension = generator.choice(["lon", "lon", "column"])
    dataset = xr.Dataset(coords={"lon": (dimension, values, {"units": units})})
    for _ in range(10):
        west, width = generator.randrange(-36000, 36000, 10), generator.randrange(0, 35900, 10)
        east = west + width - generator.choice([0, 36000])
        eastings = (positions - west) % 36000
        expected = np.flatnonzero(eastings <= width)
        if dimension == "lon":
            expected = expected[np.argsort(eastings[expected])]
        label = slice(west / 100 * scale, east / 100 * scale)
        assert list(find_indexes(dataset, {"lon": label}, {})[dimension]) == expected.tolist()


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
def test_partial_dates_without_an_index_cover_their_periods(calendar: str) -> None:
    times = xr.date_range("2020-01-01", periods=100, calendar=calendar)
    coordinate, expected_count = xr.Variable("step", times), 60 if calendar == "standard" else 59
    for label in (slice("2020-01", "2020-02"), slice("2020-01-01", "2020-02-15")):
        count = len(select_values(coordinate, "time", label))
        assert count == (expected_count if label.start == "2020-01" else 46)
    assert select_values(coordinate, "time", slice("2021", "2022")) == []


@pytest.mark.parametrize("calendar", ["standard", "360_day"])
@pytest.mark.parametrize("name", ["time", "center"])
@pytest.mark.parametrize(
    ("label", "expected"),
    [
        (slice("2020-07", "2020"), []),
        (slice("2020-03-20", "2020-03"), []),
        (slice("2020-05", "2020"), [4, 5]),
        (slice("2020-03", "2020-02"), None),
        (slice("2021", "2020-05-20"), None),
    ],
)
def test_bounds_descend_only_if_their_periods_are_disjoint(
    calendar: str, name: str, label: slice, expected: list[int] | None
) -> None:
    times = xr.date_range("2020-01-15", periods=6, freq="30D", calendar=calendar)
    dataset = xr.Dataset(coords={name: ("time", times.values)})
    if expected is None:
        with pytest.raises(InvalidRequestError, match="runs against"):
            find_indexes(dataset, {name: label}, {})
    else:
        assert list(find_indexes(dataset, {name: label}, {})["time"]) == expected


@pytest.mark.parametrize(("time", "expected_rows"), [(1, [1]), ([1, 0], [1, 2]), ([], [])])
def test_mask_is_limited_to_the_selected_times(time: object, expected_rows: list[int]) -> None:
    dataset = xr.Dataset(coords={"XLAT": (("Time", "y"), [[0, 1, 2], [1, 2, 3]])})
    indexes = find_indexes(dataset, {"XLAT": slice(2, 2)}, {"Time": time})
    assert (np.asarray(indexes["Time"]).tolist(), list(indexes["y"])) == (time, expected_rows)


@pytest.mark.parametrize("fill_value", [np.float64(1e20), np.float64(-999.9), "-999.9"])
def test_fill_value_of_another_type_never_matches(fill_value: object) -> None:
    """xarray masks none of these in a variable of single precision."""
    stored = xr.Variable("x", np.array([10, fill_value, 350], "f4"), {"missing_value": fill_value})
    coordinate = xr.decode_cf(xr.Dataset({"lon": stored})).lon.variable
    assert select_values(coordinate, "lon", slice(-np.inf, np.inf)) == [10, 350]
    assert select_values(coordinate, "lon", slice(-20, 90)) == [10, 350]


def test_unwritten_element_of_a_packed_index_never_matches() -> None:
    stored = xr.Variable("lon", np.array([0, 3000, 6000, -32767], "i2"), {"scale_factor": 0.01})
    coordinate = xr.decode_cf(xr.Dataset({"lon": stored})).lon.variable
    assert select_values(coordinate, "lon", slice(20, 40)) == [30]


@pytest.mark.parametrize(
    ("limits", "fill_value"), [({"valid_min": 0}, -999), ({"valid_max": 360}, 9999)]
)
def test_valid_range_may_have_one_limit(limits: dict[str, int], fill_value: int) -> None:
    coordinate = xr.Variable("x", [10, fill_value, 85, 350], limits)
    with pytest.raises(InvalidRequestError, match="may be a fill value"):
        select_values(coordinate, "lon", slice(-np.inf, np.inf))


def test_single_value_near_the_valid_range_is_ambiguous() -> None:
    """-99 is either a fill value or 261 degrees east."""
    coordinate = xr.Variable("x", [200, -99, 262, -99, 250], {"valid_range": [0, 360]})
    assert select_values(coordinate, "lon", slice(190, 255)) == [200, 250]
    for label in (slice(255, 270), slice(None, 220)):
        with pytest.raises(InvalidRequestError, match="may be a fill value"):
            select_values(coordinate, "lon", label)
    for values in ([170, 180, 190], [170, 190, 10, 200], [170, 180.00002, 10]):
        coordinate = xr.Variable("x", values, {"valid_range": [-180, 180]})
        assert select_values(coordinate, "lon", slice(0, 300)) == values


def test_reversed_slice_of_a_descending_curvilinear_longitude_is_rejected() -> None:
    dataset = xr.Dataset(coords={"nav_lon": (("y", "x"), [EASTERN[::-1]] * 2)})
    assert list(find_indexes(dataset, {"nav_lon": slice(90, 180)}, {})["x"]) == [1, 2]
    with pytest.raises(InvalidRequestError, match="descending longitude"):
        find_indexes(dataset, {"nav_lon": slice(180, 90)}, {})


@pytest.mark.parametrize("dtype", ["i4", "u4", "i8"])
@pytest.mark.parametrize("scale", [np.float32(0.5), 0.5, None])
def test_neighbors_of_the_default_fill_value_are_valid(dtype: str, scale: float | None) -> None:
    neighbor = {"i4": -(2**31) + 2, "u4": 2**32 - 2, "i8": -(2**63) + 3}[dtype]
    attributes = {"scale_factor": scale} if scale else {"missing_value": np.array(7, dtype)}
    stored = xr.Variable("x", np.array([1, neighbor, 2], dtype), attributes)
    coordinate = xr.decode_cf(xr.Dataset({"z": stored})).z.variable
    assert len(select_values(coordinate, "z", slice(-np.inf, np.inf))) == 3


def test_declared_fill_value_replaces_the_default_of_integers() -> None:
    attributes = {"scale_factor": 0.5, "_FillValue": np.int32(-(2**31))}
    stored = xr.Variable("x", np.array([-(2**31) + 1, -(2**31), 2], "i4"), attributes)
    coordinate = xr.decode_cf(xr.Dataset({"z": stored})).z.variable
    assert select_values(coordinate, "z", slice(-np.inf, np.inf)) == [-(2**30) + 0.5, 1]


def test_bounds_that_differ_by_rounding_do_not_wrap() -> None:
    coordinate = xr.Variable("lon", np.array([0.1, 180.1, 357.1, 358.1], "f4"))
    assert select_values(coordinate, "lon", slice(np.float32(357.1), 357.1)) == [np.float32(357.1)]
    with pytest.raises(InvalidRequestError, match="could mean"):
        select_values(coordinate, "lon", slice(np.float32(357.1), -2.9))


@pytest.mark.parametrize("seed", range(20))
def test_masks_with_common_dimensions_intersect_in_any_order(seed: int) -> None:
    generator, sizes = np.random.default_rng(seed), {"t": 3, "s": 2, "y": 4, "x": 5}
    names = generator.choice(["t", "yx", "tyx", "syx", "sy"], 3, replace=False).tolist()
    coordinates = {
        f"c_{name}": (list(name), generator.random([sizes[item] for item in name]))
        for name in names
    }
    dataset, dimensions = xr.Dataset(coords=coordinates), set("".join(names))
    masks = [dataset.variables[name] <= 0.6 for name in coordinates]
    points = masks[0] & masks[1] & masks[2]
    for order in itertools.permutations(coordinates):
        indexes = find_indexes(dataset, dict.fromkeys(order, slice(-1, 0.6)), {})
        assert all(map(len, indexes.values())) == bool(points.any())
        for name in dimensions if points.any() else ():
            expected = np.flatnonzero(points.any(list(dimensions - {name})).values)
            assert list(indexes[name]) == expected.tolist()


@pytest.mark.parametrize("fill_value", [0, -1])
def test_slice_that_depends_on_an_omitted_subdomain_is_refused(fill_value: int) -> None:
    longitudes, latitudes = np.meshgrid(np.arange(-25.0, 30, 10), np.arange(-5.0, 50, 10))
    longitudes[4:, 4:] = latitudes[4:, 4:] = fill_value
    dataset = xr.Dataset(
        coords={"nav_lon": (("y", "x"), longitudes), "nav_lat": (("y", "x"), latitudes)}
    )
    with pytest.raises(InvalidRequestError, match="may be an undeclared fill value"):
        find_indexes(dataset, {"nav_lat": slice(-10, 10)}, {})
    assert list(find_indexes(dataset, {"nav_lat": slice(-10, 60)}, {})["y"]) == list(range(6))
    box = {"nav_lat": slice(-10, 10), "nav_lon": slice(10, 30)}
    assert find_indexes(dataset, box, {}) == {"y": range(2), "x": range(4, 6)}
