"""Unselected variables that identify a step, or are diagnostics of each rank."""

import random
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import netCDF4
import numpy as np
import pytest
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
]
# These can pass for a label, unless another one confirms the steps.
AMBIGUOUS_DIAGNOSTICS: list[Callable[[int, int, float], object]] = [
    lambda step, rank, noise: int(3 * noise),
    lambda step, rank, noise: 60 * step + round(noise),
    lambda step, rank, noise: f"12:{step:02}:0{round(noise)}",
]


def read_ranks(cluster: LocalCluster, ranks: Sequence[Mapping[int, Sequence[object]]]) -> list:
    """Returns the step of each index and rank. `ranks` has the other variables of each step."""
    files = [
        build_step({"step": step}, range(rank, rank + 1)).assign(
            {f"v{index}": ("time", [value]) for index, value in enumerate(values)}
        )
        for rank, steps in enumerate(ranks)
        for step, values in steps.items()
    ]
    url = publish_datasets(cluster, files)
    return cep.read_dataset(url, "step", concat_dim="time").step.values.tolist()


@pytest.mark.parametrize("seed", range(60))
def test_ranks_are_refused_exactly_if_their_steps_differ(cluster: LocalCluster, seed: int) -> None:
    generator = random.Random(seed)
    step_count, rank_count = generator.randint(2, 5), generator.randint(2, 4)
    steps = [sorted(generator.sample(range(8), step_count))] * rank_count
    if is_mixed := generator.random() < 0.5:
        other_steps = set(range(8)) - set(steps[0])
        kept = generator.sample(steps[0], max(step_count - generator.randint(1, 3), 1))
        added = generator.sample(sorted(other_steps), step_count - len(kept))
        steps[generator.randrange(rank_count)] = sorted(kept + added)
    labels = generator.sample(LABELS, generator.randint(is_mixed, 2))
    candidates = DIAGNOSTICS + (AMBIGUOUS_DIAGNOSTICS if labels and step_count > 2 else [])
    diagnostics = generator.sample(candidates, generator.randint(0, 3))
    ranks = [
        {
            step: [value for label in labels for value in label(step)]
            + [diagnostic(step, rank, generator.random()) for diagnostic in diagnostics]
            for step in rank_steps
        }
        for rank, rank_steps in enumerate(steps)
    ]
    if is_mixed:
        with pytest.raises(cep.InvalidRequestError, match="'v[0-9]' of .* differs"):
            read_ranks(cluster, ranks)
    else:
        assert read_ranks(cluster, ranks) == np.transpose(steps).tolist()


@pytest.mark.parametrize(
    ("variables", "is_refused"),
    [
        ([(["2020-01-01"], ["2020-02-01"]), ([900], [900])], True),
        ([(["2020-01-01"], ["2020-01-01"]), (["host-0"], ["host-1"])], False),
        ([(["Jan", "Feb"], ["Mar", "Apr"])], True),
        ([(["2020-01", "2020-02"], ["2021-01", "2021-02"]), ([1, 2], [1, 2])], True),
        ([([1, 2, 2], [1, 1, 2]), ([0, 0, 12], [0, 12, 12])], True),
        ([([1, 2, 2, 3], [1, 2, 2, 4])], True),
        ([([10, 4], [10, 1]), ([2000, 2001], [2000, 2001])], True),
        ([([0, 0, 0.3], [0, 0.1, 0.2])], False),
    ],
    ids=[
        "one step",
        "host",
        "disjoint",
        "other year",
        "day and hour",
        "restart",
        "year",
        "sea ice",
    ],
)
def test_values_of_two_ranks(cluster: LocalCluster, variables: list, is_refused: bool) -> None:
    ranks = [dict(enumerate(zip(*rank, strict=True))) for rank in zip(*variables, strict=True)]
    if is_refused:
        with pytest.raises(cep.InvalidRequestError, match="'v0' of .* differs"):
            read_ranks(cluster, ranks)
    else:
        assert read_ranks(cluster, ranks) == [[step, step] for step in ranks[0]]


@pytest.mark.xfail(strict=True, reason="the same values can be diagnostics of complete ranks")
@pytest.mark.parametrize(
    "ranks",
    [
        [{1: [72], 2: [144]}, {3: [216], 4: [288]}],
        [{1: [72, 0], 2: [144, 1], 4: [288, 2]}, {1: [72, 0], 3: [216, 1], 4: [288, 2]}],
    ],
    ids=["no common step", "equal counters"],
)
def test_steps_that_resemble_a_diagnostic_are_compared(cluster: LocalCluster, ranks: list) -> None:
    with pytest.raises(cep.InvalidRequestError):
        read_ranks(cluster, ranks)


@pytest.mark.xfail(strict=True, reason="an attribute may be the wall clock, and cannot be dropped")
def test_steps_in_attributes_are_compared(cluster: LocalCluster) -> None:
    files = [
        build_step({"v": step}, range(rank, rank + 1)).assign_attrs(iteration=step)
        for rank, steps in enumerate([[1, 2, 4], [1, 3, 4]])
        for step in steps
    ]
    with pytest.raises(cep.InvalidRequestError):
        cep.read_dataset(publish_datasets(cluster, files), concat_dim="time")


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
    result = cep.read_dataset(f"{cluster.publish_path(tmp_path)}/*", "v", concat_dim="time")
    assert result.v.values.tolist() == [[0, 0], [1, 1]]
