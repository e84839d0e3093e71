"""Seeded random series of files, which a model writes per step, stream of variables and rank."""

import itertools
import random
from typing import NamedTuple

import numpy as np
import xarray as xr

COLUMN_COUNT = 9
_COLUMNS = [
    [slice(0, 9)],
    [slice(0, 4), slice(4, 9)],
    [slice(0, 5), slice(4, 9)],
    [slice(0, 4), slice(3, 7), slice(6, 9)],
]


class Series(NamedTuple):
    """`files` in their order. `original` has NaN for each element that none of them has."""

    files: list[xr.Dataset]
    original: xr.Dataset


def _choose_names(generator: random.Random, stream: str, step_count: int) -> list[list[str]]:
    """Returns the variables of each step. One may be added, removed or replaced at some step."""
    change = generator.randrange(step_count)
    earlier, later = generator.choice(
        [("a", "a"), ("a", "a"), ("a", "ab"), ("ab", "a"), ("ab", "ac")]
    )
    return [
        [stream + suffix for suffix in (earlier if step < change else later)]
        for step in range(step_count)
    ]


def build_series(generator: random.Random) -> Series:
    """Returns files for `concat_dim="time"`. At least one stream of one rank lacks no file."""
    values = np.random.default_rng(generator.getrandbits(32)).random
    step_count, is_new_dimension = generator.randint(2, 4), generator.random() < 0.5
    columns = generator.choice(_COLUMNS)
    streams = [
        _choose_names(generator, name, step_count) for name in "uvw"[: generator.randint(1, 3)]
    ]
    dimensions, shape = ("time", "y", "x"), (step_count, 1, COLUMN_COUNT)
    whole = xr.Dataset(coords={"x": np.arange(COLUMN_COUNT, dtype="f8")})
    for names in streams:
        all_names = sorted({*names[0], *names[-1]})
        for name in all_names:
            # A field such as sea ice may have equal values at several steps.
            is_repeated = len(all_names) < 3 and generator.random() < 0.4
            steps = generator.choices(range(2), k=step_count) if is_repeated else slice(None)
            whole[name] = dimensions, values(shape)[steps]
    shared = generator.choice([[], ["step"], ["mask"], ["step", "mask"]])
    whole["step"] = "time", values(step_count)
    whole["mask"] = dimensions, np.ones(shape)
    for name in generator.choice([[], [], ["time"], ["center"]]):
        whole.coords[name] = "time", np.arange(step_count, dtype="f8")

    counts = (step_count, len(streams), len(columns))
    keys = list(itertools.product(*map(range, counts)))
    complete, loss_probability = generator.choice(keys)[1:], generator.choice([0, 0, 0.1, 0.3])
    keys = [key for key in keys if key[1:] == complete or generator.random() >= loss_probability]
    axes = generator.sample(range(3), 3)
    keys.sort(key=lambda key: [key[axis] for axis in axes])
    files, original = [], xr.full_like(whole, np.nan)
    for step, stream, rank in keys:
        indexers = {"time": step if is_new_dimension else [step], "x": columns[rank]}
        files.append(whole[streams[stream][step] + shared].isel(indexers))
        for name in streams[stream][step]:
            original[name][indexers] = whole[name][indexers]
    return Series(files, original.drop_vars(["step", "mask"]))
