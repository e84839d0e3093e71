"""Unselected variables that identify a step, or are diagnostics of each rank."""

import random
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster
from test_file_order import build_step, publish_datasets

import cep

# Each returns the variables that together identify a step.
LABELS: list[Callable[[int], list[object]]] = [
    lambda step: [72 * step],
    lambda step: [-step / 3],
    lambda step: [(step + 8) % 12 + 1],
    lambda step: [f"step {step}"],
    lambda step: [f"2020-{step + 1:02}-01_00:00:00"],
    lambda step: [f"1850{step + 1:02}"],
    lambda step: [np.datetime64("2020-01-01", "ns") + np.timedelta64(step, "D")],
    lambda step: [2000 + (step + 8) // 12, (step + 8) % 12 + 1],
]
# Each takes the step, the rank and a random fraction.
DIAGNOSTICS: list[Callable[[int, int, float], object]] = [
    lambda step, rank, noise: 900.0,
    lambda step, rank, noise: rank,
    lambda step, rank, noise: f"host-{rank // 2}",
    lambda step, rank, noise: noise,
    lambda step, rank, noise: 60 * step + noise,
    lambda step, rank, noise: noise if rank else np.nan,
    lambda step, rank, noise: int(3 * noise),
    lambda step, rank, noise: 60 * step + round(noise),
    lambda step, rank, noise: f"12:{step:02}:0{round(noise)}",
]
TIMESTAMPS = [f"2020-01-0{day}_00:00:00" for day in (1, 2, 3)]
TIME_UNITS = {"units": "days since 2020-01-01", "calendar": "noleap"}
COMPLETE_STEPS, MIXED_STEPS = [[0, 1, 2], [0, 1, 2]], [[0, 1, 3], [0, 2, 3]]


def publish_ranks(
    cluster: LocalCluster,
    steps: Sequence[Iterable[int]],
    add_labels: Callable[[xr.Dataset, int, int], xr.Dataset],
) -> str:
    """Publishes the `steps` of each rank. `add_labels` takes a file, its step and its rank."""
    files = [
        add_labels(build_step({"step": step}, range(rank, rank + 1)), step, rank)
        for rank, rank_steps in enumerate(steps)
        for step in rank_steps
    ]
    return publish_datasets(cluster, files)


def publish_values(cluster: LocalCluster, ranks: Sequence[Mapping[int, Sequence[object]]]) -> str:
    """`ranks` has the variables `v0`, `v1` and so on of each step."""

    def add_labels(file: xr.Dataset, step: int, rank: int) -> xr.Dataset:
        return file.assign({f"v{i}": ("time", [v]) for i, v in enumerate(ranks[rank][step])})

    return publish_ranks(cluster, ranks, add_labels)


def read_steps(url: str, dimension: str = "time", **options: object) -> list:
    """Returns the step of each index and rank."""
    return cep.read_dataset(url, "step", concat_dim=dimension, **options).step.values.tolist()


@pytest.mark.parametrize("seed", range(60))
def test_ranks_without_a_model_time_must_agree(cluster: LocalCluster, seed: int) -> None:
    generator = random.Random(seed)
    step_count, rank_count = generator.randint(1, 5), generator.randint(2, 4)
    steps = [sorted(generator.sample(range(8), step_count))] * rank_count
    if is_mixed := generator.random() < 0.5:
        other_steps = set(range(8)) - set(steps[0])
        kept = generator.sample(steps[0], max(step_count - generator.randint(1, 3), 0))
        added = generator.sample(sorted(other_steps), step_count - len(kept))
        steps[generator.randrange(rank_count)] = sorted(kept + added)
    labels = generator.sample(LABELS, generator.randint(is_mixed, 2))
    diagnostics = generator.sample(DIAGNOSTICS, generator.randint(0, 3))
    ranks = [
        {
            step: [diagnostic(step, rank, generator.random()) for diagnostic in diagnostics]
            + [value for label in labels for value in label(step)]
            + [counter]
            for counter, step in enumerate(rank_steps)
        }
        for rank, rank_steps in enumerate(steps)
    ]
    texts = np.array([[list(map(str, values)) for values in rank.values()] for rank in ranks])
    names = [f"v{index}" for index in np.flatnonzero((texts != texts[0]).any((0, 1)))]
    url = publish_values(cluster, ranks)
    if is_mixed or names:
        with pytest.raises(cep.InvalidRequestError, match=re.escape(f"drop_variables={names}")):
            read_steps(url)
    if not is_mixed:
        assert read_steps(url, drop_variables=names) == np.transpose(steps).tolist()


VALUES_OF_TWO_RANKS = {
    "one step": [(["2020-01-01"], ["2020-02-01"]), ([900], [900])],
    "hour of one day": [([0], [12]), (["2020-01-01"], ["2020-01-01"])],
    "disjoint": [(["Jan", "Feb"], ["Mar", "Apr"])],
    "other year": [(["2020-01", "2020-02"], ["2021-01", "2021-02"]), ([1, 2], [1, 2])],
    "day and hour": [([1, 2, 2], [1, 1, 2]), ([0, 0, 12], [0, 12, 12])],
    "restart": [([1, 2, 2, 3], [1, 2, 2, 4])],
    "year": [([10, 4], [10, 1]), ([2000, 2001], [2000, 2001])],
    "no common step": [([72, 144], [216, 288])],
    "equal counters": [([72, 144, 288], [72, 216, 288]), ([0, 1, 2], [0, 1, 2])],
    "constant date": [([20200101] * 3, [20200102] * 3), ([0, 6, 12], [0, 6, 12])],
}


@pytest.mark.parametrize("case", VALUES_OF_TWO_RANKS)
def test_different_values_of_two_ranks_are_refused(cluster: LocalCluster, case: str) -> None:
    variables = zip(*VALUES_OF_TWO_RANKS[case], strict=True)
    url = publish_values(cluster, [dict(enumerate(zip(*rank, strict=True))) for rank in variables])
    with pytest.raises(cep.InvalidRequestError, match="'v0' of .* differs"):
        read_steps(url)


@pytest.mark.parametrize(
    ("name", "values", "attributes", "is_model_time"),
    [
        ("Times", TIMESTAMPS, {}, True),
        ("xtime", [text.ljust(64).encode() for text in TIMESTAMPS], {}, True),
        ("XTIME", [0, 1, 2], TIME_UNITS, True),
        ("time_centered", [0, 1, 2], TIME_UNITS | {"standard_name": "time"}, True),
        ("time_written", TIMESTAMPS, {}, False),
        ("reference_time", [0, 1, 2], TIME_UNITS, False),
        ("Times", [text[:10] for text in TIMESTAMPS], {}, False),
        ("XTIME", [0, 1, 2], {}, False),
        ("XTIME", [0, 1, 1], TIME_UNITS, False),
        ("XTIME", [0.0, np.nan, 2.0], {"units": TIME_UNITS["units"]}, False),
    ],
)
@pytest.mark.parametrize("is_coordinate", [False, True])
def test_only_a_model_time_permits_diagnostics(
    cluster: LocalCluster,
    name: str,
    values: list,
    attributes: dict,
    is_model_time: bool,
    is_coordinate: bool,
) -> None:
    def add_labels(file: xr.Dataset, step: int, rank: int) -> xr.Dataset:
        file[name] = "time", [values[step]], attributes
        file["sea_ice"] = "time", [[[0, 0, 0.3], [0, 0.1, 0.2]][rank][step]]
        for index, diagnostic in enumerate(DIAGNOSTICS):
            file[f"v{index}"] = "time", [diagnostic(step, rank, 0.1 * step + 0.6 * rank)]
        file = file.assign(cell_count=rank).assign_attrs(elapsed=step + rank)
        return file.set_coords(name) if is_coordinate else file

    url = publish_ranks(cluster, COMPLETE_STEPS, add_labels)
    if is_model_time:
        assert read_steps(url) == [[0, 0], [1, 1], [2, 2]]
        assert read_steps(url, isel={"time": 0}, decode_times=False) == [0, 0]
    else:
        with pytest.raises(cep.InvalidRequestError, match="differs"):
            read_steps(url, isel={"time": 0})


def test_model_time_of_other_files_permits_nothing(cluster: LocalCluster) -> None:
    files = []
    for rank, steps in enumerate(MIXED_STEPS):
        for timestamp, step in zip(TIMESTAMPS, steps, strict=True):
            x = range(rank, rank + 1)
            files.append(build_step({"step": step}, x).assign(iteration=("time", [step])))
            files.append(build_step({"other": 0}, x).assign(Times=("time", [timestamp])))
    with pytest.raises(cep.InvalidRequestError, match="'iteration' of .* differs"):
        cep.read_dataset(publish_datasets(cluster, files), ["step", "other"], concat_dim="time")


def test_processes_may_differ(cluster: LocalCluster) -> None:
    def add_labels(file: xr.Dataset, step: int, rank: int) -> xr.Dataset:
        return file.assign(host=("time", [f"host-{rank}"]), rank=rank, pid=step + rank)

    assert read_steps(publish_ranks(cluster, [[0], [0]], add_labels)) == [[0, 0]]


@pytest.mark.parametrize("assign_label", [xr.Dataset.assign, xr.Dataset.assign_attrs])
@pytest.mark.parametrize("dimension", ["time", "member"])
def test_scalars_and_attributes_are_compared(
    cluster: LocalCluster, assign_label: Callable[..., xr.Dataset], dimension: str
) -> None:
    def add_labels(file: xr.Dataset, step: int, _: int) -> xr.Dataset:
        return assign_label(file.isel(time=[0, 0]), iteration=step)

    url, selection = publish_ranks(cluster, MIXED_STEPS, add_labels), {dimension: slice(1, None, 2)}
    with pytest.raises(cep.InvalidRequestError, match=r"'iteration' of .* differs .* \(1 and 2\)"):
        read_steps(url, dimension, isel=selection)
    assert np.unique(read_steps(url, dimension, isel={dimension: -1})) == [3]
    assert len(np.unique(read_steps(url, dimension, drop_variables="iteration"))) == 4


@pytest.mark.parametrize(
    "build_label",
    [
        lambda step: (("time", "component"), [[2020, step + 1, 1]]),
        lambda step: (("time", "bound"), [[step, step + 1]], TIME_UNITS),
        lambda step: ("time", [f"2020-0{step + 1}-01_00:00:00".encode()]),
    ],
    ids=["date", "bounds", "characters"],
)
def test_short_vectors_are_compared(cluster: LocalCluster, build_label: Callable) -> None:
    url = publish_ranks(
        cluster, MIXED_STEPS, lambda file, step, _: file.assign(label=build_label(step))
    )
    assert read_steps(url, isel={"time": [0, 2]}, concat_characters=False) == [[0, 0], [3, 3]]
    with pytest.raises(cep.InvalidRequestError, match="'label' of .* differs at index 1"):
        read_steps(url, concat_characters=False)


def test_attributes_of_files_and_subdomains_may_differ(cluster: LocalCluster) -> None:
    def add_labels(file: xr.Dataset, step: int, rank: int) -> xr.Dataset:
        return file.assign_attrs(
            file_name=f"{step}_{rank}.nc",
            tile=[rank, 0],
            timeStamp=f"2020-Jan-01 12:0{step}:0{step * rank} GMT",
            version=min(step + rank, 1),
            iteration=step,
        )

    url = publish_ranks(cluster, COMPLETE_STEPS, add_labels)
    assert read_steps(url) == [[0, 0], [1, 1], [2, 2]]


def test_files_for_different_variables_may_differ_in_scalars(cluster: LocalCluster) -> None:
    files = [
        build_step({name: step}, range(x, x + 1))
        .assign(height=height)
        .assign_attrs(n=step + height)
        for height, name in enumerate("ab")
        for x, step in np.ndindex(2, 2)
    ]
    result = cep.read_dataset(publish_datasets(cluster, files), ["a", "b"], concat_dim="time")
    assert result.a.values.tolist() == result.b.values.tolist() == [[0, 0], [1, 1]]


@pytest.mark.xfail(strict=True, reason="such an attribute has the values of a file name or a UUID")
def test_attributes_without_a_common_value_are_compared(cluster: LocalCluster) -> None:
    url = publish_ranks(cluster, [[1, 2], [3, 4]], lambda file, step, _: file.assign_attrs(n=step))
    with pytest.raises(cep.InvalidRequestError):
        read_steps(url)


def test_diagnostics_may_have_any_type(cluster: LocalCluster, tmp_path: Path) -> None:
    for rank, step in np.ndindex(2, 2):
        path, value = tmp_path / f"{rank}-{step}.nc", 2 * rank + step
        build_step({"v": step}, range(rank, rank + 1)).to_netcdf(path, engine="netcdf4")
        with netCDF4.Dataset(path, "a") as file:
            pair_type = file.createCompoundType(np.dtype("i4,f8"), "pair_type")
            file.createVariable("pair", pair_type, "time")[0] = np.full((), value, pair_type.dtype)
            list_type = file.createVLType(np.int32, "list_type")
            file.createVariable("list", list_type, "time")[0] = np.arange(value + 2, dtype="i4")
            file.createVariable("host", str, "time")[0] = f"host-{rank}"
            file.createVariable("Times", str, "time")[0] = TIMESTAMPS[step]
    result = cep.read_dataset(f"{cluster.publish_path(tmp_path)}/*", "v", concat_dim="time")
    assert result.v.values.tolist() == [[0, 0], [1, 1]]
