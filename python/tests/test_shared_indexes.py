"""Files for different variables or subdomains at one index of `concat_dim`."""

import random
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster
from test_file_order import build_step, publish_datasets

import cep

# Each identifies a step.
LABELS: list[Callable[[int], object]] = [
    lambda step: 72 * step,
    lambda step: -step / 3,
    lambda step: f"step {step}",
    lambda step: f"1850{step + 1:02}",
    lambda step: np.datetime64("2020-01-01", "ns") + np.timedelta64(step, "D"),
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
TIMESTAMPS = [f"2020-01-0{day}_00:00:00" for day in (1, 2, 3, 4)]
TIME_UNITS = {"units": "days since 2020-01-01", "calendar": "noleap"}
COMPLETE_STEPS, MIXED_STEPS = [[0, 1, 2], [0, 1, 2]], [[0, 1, 3], [0, 2, 3]]
COMPLETE_RESULT = [[0, 0], [1, 1], [2, 2]]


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
def test_named_label_decides_whether_ranks_agree(cluster: LocalCluster, seed: int) -> None:
    """The label is `v0`. The last variable counts the files of each rank, so it always agrees."""
    generator = random.Random(seed)
    step_count, rank_count = generator.randint(1, 5), generator.randint(2, 4)
    steps = [sorted(generator.sample(range(8), step_count))] * rank_count
    if is_mixed := generator.random() < 0.5:
        other_steps = set(range(8)) - set(steps[0])
        kept = generator.sample(steps[0], max(step_count - generator.randint(1, 3), 0))
        added = generator.sample(sorted(other_steps), step_count - len(kept))
        steps[generator.randrange(rank_count)] = sorted(kept + added)
    label = generator.choice(LABELS)
    diagnostics = generator.sample(DIAGNOSTICS, generator.randint(0, 3))
    ranks = [
        {
            step: [label(step), *(f(step, rank, generator.random()) for f in diagnostics), counter]
            for counter, step in enumerate(rank_steps)
        }
        for rank, rank_steps in enumerate(steps)
    ]
    url = publish_values(cluster, ranks)
    if is_mixed:
        for share_index in (None, "v0"):
            with pytest.raises(cep.InvalidRequestError, match="add the missing files"):
                read_steps(url, share_index=share_index)
    else:
        for share_index in (True, "v0"):
            assert read_steps(url, share_index=share_index) == np.transpose(steps).tolist()


VALUES_OF_TWO_RANKS = {
    "one step": [(["2020-01-01"], ["2020-02-01"]), ([900], [900])],
    "hour of one day": [([0], [12]), (["2020-01-01"], ["2020-01-01"])],
    "disjoint": [(["Jan", "Feb"], ["Mar", "Apr"]), ([0, 1], [0, 1])],
    "other year": [(["2020-01", "2020-02"], ["2021-01", "2021-02"]), ([1, 2], [1, 2])],
    "day and hour": [([1, 2, 2], [1, 1, 2]), ([0, 0, 12], [0, 12, 12])],
    "restart": [([1, 2, 2, 3], [1, 2, 2, 4]), ([0, 1, 2, 3], [0, 1, 2, 3])],
    "year": [([10, 4], [10, 1]), ([2000, 2001], [2000, 2001])],
    "equal counters": [([72, 144, 288], [72, 216, 288]), ([0, 1, 2], [0, 1, 2])],
    "constant date": [([20200101] * 3, [20200102] * 3), ([0, 6, 12], [0, 6, 12])],
}


@pytest.mark.parametrize("role", ["variable", "coordinate", "Times"])
@pytest.mark.parametrize("case", VALUES_OF_TWO_RANKS)
def test_agreeing_counter_confirms_nothing(cluster: LocalCluster, case: str, role: str) -> None:
    """The first variable shows that the ranks have different steps. The second has `role`."""
    steps, counters = VALUES_OF_TWO_RANKS[case]

    def add_labels(file: xr.Dataset, step: int, rank: int) -> xr.Dataset:
        file = file.assign(v0=("time", [steps[rank][step]]), v1=("time", [counters[rank][step]]))
        return {"variable": file, "coordinate": file.set_coords("v1")}.get(
            role, file.rename(v1="Times")
        )

    url = publish_ranks(cluster, [range(len(steps[0]))] * 2, add_labels)
    with pytest.raises(cep.InvalidRequestError, match="share_index=NAME"):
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
        assert read_steps(url) == COMPLETE_RESULT
        assert read_steps(url, isel={"time": 0}, decode_times=False) == [0, 0]
    else:
        with pytest.raises(cep.InvalidRequestError, match="share_index=NAME"):
            read_steps(url, isel={"time": 0})


@pytest.mark.parametrize(
    "add_label",
    [
        lambda file, step: file.assign_coords(iteration=("time", [72 * step])),
        lambda file, step: file.assign(Times=("time", [f"2020-0{step + 1}"])),
        lambda file, step: file.assign(date=("time", [step], TIME_UNITS)),
        lambda file, step: file.assign(Times=TIMESTAMPS[step]),
        lambda file, step: file.assign_coords(time=[step]),
    ],
    ids=["coordinate", "month", "units", "scalar", "index"],
)
def test_coordinate_or_time_confirms_steps(cluster: LocalCluster, add_label: Callable) -> None:
    def add_labels(file: xr.Dataset, step: int, _: int) -> xr.Dataset:
        return add_label(file, step)

    assert read_steps(publish_ranks(cluster, COMPLETE_STEPS, add_labels)) == COMPLETE_RESULT
    with pytest.raises(cep.InvalidRequestError, match="differs"):
        read_steps(publish_ranks(cluster, MIXED_STEPS, add_labels))


def test_coordinate_that_counts_records_yields_to_a_time(cluster: LocalCluster) -> None:
    def add_labels(file: xr.Dataset, step: int, rank: int) -> xr.Dataset:
        record = MIXED_STEPS[rank].index(step)
        return file.assign_coords(time=[record]).assign(Times=("time", [TIMESTAMPS[step]]))

    with pytest.raises(cep.InvalidRequestError, match="'Times' of .* differs at index 1"):
        read_steps(publish_ranks(cluster, MIXED_STEPS, add_labels))


@pytest.mark.parametrize("first", [0, 1])
def test_coordinate_that_counts_records_yields_to_an_attribute(
    cluster: LocalCluster, first: int
) -> None:
    def publish_steps(steps: list[list[int]]) -> str:
        def add_labels(file: xr.Dataset, step: int, rank: int) -> xr.Dataset:
            record = first + steps[rank].index(step)
            return file.assign_coords(time=[record]).assign_attrs(iteration=step)

        return publish_ranks(cluster, steps, add_labels)

    assert read_steps(publish_steps(COMPLETE_STEPS)) == COMPLETE_RESULT
    with pytest.raises(cep.InvalidRequestError, match="differs at index 1"):
        read_steps(publish_steps(MIXED_STEPS))


def test_undecoded_times_include_their_epoch(cluster: LocalCluster) -> None:
    def add_labels(file: xr.Dataset, step: int, _: int) -> xr.Dataset:
        return file.assign(XTIME=("time", [0], {"units": f"days since 2020-01-0{step + 1}"}))

    url = publish_ranks(cluster, COMPLETE_STEPS, add_labels)
    assert read_steps(url, decode_times=False) == COMPLETE_RESULT
    with pytest.raises(cep.InvalidRequestError, match="'XTIME' of .* differs"):
        read_steps(publish_ranks(cluster, [[0], [1]], add_labels), decode_times=False)


def test_model_time_of_other_files_confirms_nothing(cluster: LocalCluster) -> None:
    files = []
    for rank, steps in enumerate(MIXED_STEPS):
        for timestamp, step in zip(TIMESTAMPS, steps, strict=False):
            x = range(rank, rank + 1)
            files.append(build_step({"step": step}, x).assign(iteration=("time", [step])))
            files.append(build_step({"other": 0}, x).assign(Times=("time", [timestamp])))
    with pytest.raises(cep.InvalidRequestError, match="is ambiguous"):
        cep.read_dataset(publish_datasets(cluster, files), ["step", "other"], concat_dim="time")


@pytest.mark.parametrize("assign_label", [xr.Dataset.assign, xr.Dataset.assign_attrs])
@pytest.mark.parametrize("dimension", ["time", "member"])
def test_label_may_be_a_scalar_or_an_attribute(
    cluster: LocalCluster, assign_label: Callable[..., xr.Dataset], dimension: str
) -> None:
    def add_labels(file: xr.Dataset, step: int, _: int) -> xr.Dataset:
        return assign_label(file.isel(time=[0, 0]), iteration=step)

    url, options = publish_ranks(cluster, MIXED_STEPS, add_labels), {"share_index": "iteration"}
    with pytest.raises(cep.InvalidRequestError, match=r"'iteration' of .* differs .* \(1 and 2\)"):
        read_steps(url, dimension, isel={dimension: slice(1, None, 2)}, **options)
    assert np.unique(read_steps(url, dimension, isel={dimension: -1}, **options)) == [3]
    with pytest.raises(cep.InvalidRequestError, match="is ambiguous"):
        read_steps(url, dimension, isel={dimension: -1})
    assert len(np.unique(read_steps(url, dimension, share_index=True))) == 4


@pytest.mark.parametrize(
    "build_label",
    [
        lambda step: (("time", "component"), [[2020, step + 1, 1]]),
        lambda step: (("time", "bound"), [[step, step + 1]], TIME_UNITS),
        lambda step: ("time", [f"2020-0{step + 1}-01_00:00:00".encode()]),
    ],
    ids=["date", "bounds", "characters"],
)
def test_label_may_be_a_vector(cluster: LocalCluster, build_label: Callable) -> None:
    url = publish_ranks(
        cluster, MIXED_STEPS, lambda file, step, _: file.assign(label=build_label(step))
    )
    options = {"share_index": "label", "concat_characters": False}
    assert read_steps(url, isel={"time": [0, 2]}, **options) == [[0, 0], [3, 3]]
    with pytest.raises(cep.InvalidRequestError, match="'label' of .* differs at index 1"):
        read_steps(url, **options)


def test_attributes_without_a_common_value_mix_no_steps(cluster: LocalCluster) -> None:
    url = publish_ranks(cluster, [[1, 2], [3, 4]], lambda file, step, _: file.assign_attrs(n=step))
    for share_index in (None, "n"):
        with pytest.raises(cep.InvalidRequestError, match="add the missing files"):
            read_steps(url, share_index=share_index)


def test_files_for_different_variables_may_differ_in_scalars(cluster: LocalCluster) -> None:
    files = [
        build_step({name: step}, range(x, x + 1))
        .assign(height=height, Times=("time", [TIMESTAMPS[step]]))
        .assign_attrs(n=step + height)
        for height, name in enumerate("ab")
        for x, step in np.ndindex(2, 2)
    ]
    result = cep.read_dataset(publish_datasets(cluster, files), ["a", "b"], concat_dim="time")
    assert result.a.values.tolist() == result.b.values.tolist() == [[0, 0], [1, 1]]


@pytest.mark.parametrize("label_name", ["Times", "iteration"])
def test_diagnostics_may_have_any_type(
    cluster: LocalCluster, tmp_path: Path, label_name: str
) -> None:
    """Without a model time they are compared, so they are then equal between the ranks."""
    for rank, step in np.ndindex(2, 2):
        path, value = tmp_path / f"{rank}-{step}.nc", step + 2 * rank * (label_name == "Times")
        dataset = build_step({"v": step}, range(rank, rank + 1))
        dataset.coords[label_name] = "time", [TIMESTAMPS[step]]
        dataset.to_netcdf(path, engine="netcdf4")
        with netCDF4.Dataset(path, "a") as file:
            pair_type = file.createCompoundType(np.dtype("i4,f8"), "pair_type")
            file.createVariable("pair", pair_type, "time")[0] = np.full((), value, pair_type.dtype)
            list_type = file.createVLType(np.int32, "list_type")
            file.createVariable("list", list_type, "time")[0] = np.arange(value + 2, dtype="i4")
            file.createVariable("host", str, "time")[0] = f"host-{value}"
    result = cep.read_dataset(f"{cluster.publish_path(tmp_path)}/*", "v", concat_dim="time")
    assert result.v.values.tolist() == [[0, 0], [1, 1]]


def build_forecast(day: int) -> xr.Dataset:
    return xr.Dataset({"v": ("time", [day, day])}, {"time": [day, day + 1], "height": 2})


@pytest.mark.parametrize("days", [[0, 1, 3, 4], [0, 3]])
def test_forecasts_with_a_gap_share_no_index(
    cluster: LocalCluster, tmp_path: Path, days: list[int]
) -> None:
    url = publish_datasets(cluster, list(map(build_forecast, days)))
    options = {"concat_dim": "run", "sel": {"time": [3, 4]}}
    for isel in ({}, {"run": 0}):
        with pytest.raises(cep.InvalidRequestError, match="share_index=False"):
            cep.read_dataset(url, isel=isel, **options)
    options |= {"isel": {"run": days.index(3)}, "output": tmp_path / "output"}
    cep.download_dataset(url, share_index=False, **options)
    assert cep.open_output(tmp_path / "output").v.values.tolist() == [3, 3]
    labeled = publish_datasets(cluster, [build_forecast(d).assign_coords(run=d) for d in days])
    result = cep.read_dataset(labeled, concat_dim="run", sel={"run": 3, "time": [3, 4]})
    assert result.v.values.tolist() == [3, 3]


def test_variable_of_later_files_has_no_unconfirmed_index(cluster: LocalCluster) -> None:
    files = [build_step({name: step}) for step, name in enumerate(["old", "old", "new", "new"])]
    with cep.DatasetReader(publish_datasets(cluster, files), concat_dim="time") as reader:
        assert reader.read("new").new[:, 0].values.tolist() == [2, 3]
        assert [block.new[0, 0] for block in reader.iter_blocks("new", "time", 1)] == [2, 3]
        for options in ({}, {"variables": "new", "isel": {"time": 0}}):
            with pytest.raises(cep.InvalidRequestError, match="is ambiguous"):
                reader.read(**options)


def test_invalid_share_index_is_refused(cluster: LocalCluster) -> None:
    url = publish_ranks(cluster, COMPLETE_STEPS, lambda file, *_: file.assign_attrs(title="a"))
    with pytest.raises(cep.InvalidRequestError, match="needs concat_dim"):
        cep.read_dataset(url, share_index=True)
    with pytest.raises(TypeError, match="expected a bool or a name"):
        read_steps(url, share_index=1)
    with pytest.raises(cep.InvalidRequestError, match="has no such global attribute"):
        read_steps(url, share_index="absent")
    with pytest.raises(cep.InvalidRequestError, match="at both index 0 and index 1"):
        read_steps(url, share_index="title")


def test_times_may_repeat_at_a_restart_but_not_in_whole_files(cluster: LocalCluster) -> None:
    def publish_times(times: list[list[int]]) -> str:
        files = [
            xr.Dataset({"step": (("time", "x"), [[step], [step]])}, {"time": item, "x": [x]})
            for x in range(2)
            for step, item in enumerate(times)
        ]
        return publish_datasets(cluster, files)

    assert read_steps(publish_times([[0, 1], [1, 2]])) == [[0, 0], [0, 0], [1, 1], [1, 1]]
    for times in ([[0, 1], [0, 1]], [[0, 0]]):
        with pytest.raises(cep.InvalidRequestError, match="is ambiguous"):
            read_steps(publish_times(times))


@pytest.mark.parametrize(
    "add_step",
    [
        lambda file, step: file.assign_attrs(iteration=72 * step),
        lambda file, step: file.assign(date=(("time", "component"), [[2020, step + 1, 1]])),
        lambda file, step: file.assign(span=(("time", "bound"), [[step, step + 1]], TIME_UNITS)),
    ],
    ids=["attribute", "date", "bounds"],
)
def test_counter_yields_to_attributes_and_vectors(
    cluster: LocalCluster, add_step: Callable
) -> None:
    """Each rank numbers its own records from 0 in an auxiliary coordinate."""

    def publish_steps(steps: list[list[int]]) -> str:
        def add_labels(file: xr.Dataset, step: int, rank: int) -> xr.Dataset:
            counter = {"record": ("time", [steps[rank].index(step)])}
            return add_step(file, step).assign_coords(counter).assign_attrs(DOMAIN_number=rank)

        return publish_ranks(cluster, steps, add_labels)

    assert read_steps(publish_steps(COMPLETE_STEPS)) == COMPLETE_RESULT
    for steps in (MIXED_STEPS, [[0, 1], [2, 3]]):
        with pytest.raises(cep.InvalidRequestError, match="differs .* share_index=NAME"):
            read_steps(publish_steps(steps))


@pytest.mark.parametrize("name", ["time", "iteration"])
def test_variable_gets_no_coordinate_of_unconfirmed_files(cluster: LocalCluster, name: str) -> None:
    files = [build_step({"old": step}).assign_coords({name: ("time", [step])}) for step in (0, 1)]
    url = publish_datasets(cluster, files + [build_step({"new": step}) for step in (2, 3)])
    assert cep.read_dataset(url, "old", concat_dim="time")[name].values.tolist() == [0, 1]
    with pytest.raises(cep.InvalidRequestError, match="is ambiguous"):
        cep.read_dataset(url, "new", concat_dim="time")
