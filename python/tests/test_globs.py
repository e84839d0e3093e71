"""Globs, compared with Python's `glob` on the local directory, and the order of their matches."""

import glob
import os
import random
import uuid
from pathlib import Path

import fsspec
import pytest
import xarray as xr
from local_cluster import LocalCluster, run_command
from test_differential import SEEDS

import cep
from cep import _globs

NAMES = ["a", "b", ".a", "ab", "a1", "a.nc", ".b.nc", "[a]", "^", "!", "a-b", "é", "A"]
PATTERNS = [
    *("*", "*", "**", "**", "?", "??", "a*", "*.nc", ".*", "*a*", "a**", "**.nc", ".", "a", ".a"),
    *("[ab]", "[!a]", "[a^]", "[a-b]*", "[.]a", "[[]a]", "[a", "?a", "[!.]*", "[b-a]"),
]


@pytest.mark.parametrize("seed", SEEDS[::6])
def test_glob_matches_as_in_python(
    cluster: LocalCluster, filesystem: cep.CepFileSystem, seed: int
) -> None:
    generator = random.Random(seed)
    paths = {"/".join(generator.choices(NAMES, k=generator.randint(1, 3))) for _ in range(60)}
    files = {path: b"" for path in paths if not any(o.startswith(f"{path}/") for o in paths)}
    directory = cluster.write_files(files)
    version = cluster.publish_path(directory)
    for _ in range(40):
        parts = generator.choices(PATTERNS, k=generator.randint(0, 2))
        last = generator.choice([pattern for pattern in PATTERNS if pattern != "."])
        pattern = "/".join([*parts, last]) + generator.choice(["", "", "", "/"])
        if glob.has_magic(pattern):
            matches = glob.glob(f"{directory}/{pattern}", recursive=True)
            # Some releases of Python yield `file/` for `file/**`.
            paths = {
                Path(match).relative_to(directory) for match in matches if os.path.exists(match)
            }
            expected = {str(version / path) for path in paths}
            assert set(filesystem.glob(f"cep://{version}/{pattern}")) == expected, pattern


def publish_numbers(cluster: LocalCluster, numbers: dict[str, float]) -> str:
    datasets = {name: xr.Dataset({"v": number}) for name, number in numbers.items()}
    return cluster.publish_files(
        {name: bytes(item.to_netcdf(engine="scipy")) for name, item in datasets.items()}
    )


def test_hidden_files_are_no_members_but_are_copied(
    cluster: LocalCluster, filesystem: cep.CepFileSystem, tmp_path: Path
) -> None:
    version = publish_numbers(cluster, {"0": 0, "a/1": 1, ".0": 9, ".old/1": 9, "a/.1": 9})
    url = f"cep://{version}/**/*[0-9]"
    assert cep.read_dataset(url, concat_dim="member").v.values.tolist() == [0, 1]
    cep.download_dataset(url, concat_dim="member", output=tmp_path / "output")
    assert cep.open_output(tmp_path / "output").v.values.tolist() == [0, 1]
    assert [file.path for file in fsspec.open_files(url)] == [f"{version}/0", f"{version}/a/1"]
    assert len(filesystem.glob(url, include_hidden=True, detail=True)) == 5
    assert len(filesystem.cat(url)) == 5


def test_name_that_is_also_a_glob_is_refused(cluster: LocalCluster) -> None:
    version = publish_numbers(cluster, {"a[1]": 0, "a1": 1, "b[1]": 2})
    assert cep.read_dataset(f"{version}/b[1]").v == 2
    assert cep.read_dataset(glob.escape(f"{version}/a[1]")).v == 0
    urls = [f"{version}/a[1]", f"{version}/a1"]
    assert cep.read_dataset(urls, concat_dim="member").v.values.tolist() == [0, 1]
    with pytest.raises(cep.InvalidRequestError, match="both a file and a glob"):
        cep.read_dataset(urls[0])


def test_ambiguous_order_matters_only_with_concat_dim(
    cluster: LocalCluster, tmp_path: Path
) -> None:
    times = [0.25, 0.5, 1.0]
    datasets = {f"t{time}": xr.Dataset({"v": ("t", [time])}, {"t": [time]}) for time in times}
    version = cluster.publish_files(
        {name: bytes(item.to_netcdf(engine="scipy")) for name, item in datasets.items()}
    )
    urls = [f"{version}/{name}" for name in datasets]
    assert cep.read_dataset(f"{version}/*").v.values.tolist() == times
    assert cep.read_dataset(urls, concat_dim="t").v.values.tolist() == times
    for url in (f"{version}/*", set(urls)):
        with pytest.raises(cep.InvalidRequestError, match="pass url as a list"):
            cep.read_dataset(url, concat_dim="t")
        with pytest.raises(cep.InvalidRequestError, match="pass url as a list"):
            cep.download_dataset(url, concat_dim="t", output=tmp_path / "output")


@pytest.mark.parametrize(
    "names",
    [
        ["member-1", "member-2", "member-10"],
        ["out", "out1", "out2", "out10"],
        ["t0.25", "t0.50", "t1.00", "t10.00"],
        ["t0.5", "t2.0", "t10.5"],
        [f"{step}.{rank}" for step in (9, 10) for rank in range(12)],
        [f"{step}_{rank}" for step in (2, 10) for rank in (2, 10)],
        [f"r{run}i1p1f1" for run in range(1, 12)],
        ["2020-9-30", "2020-10-1", "2020-10-2", "2021-1-1"],
        [f"{number:02}" for number in (0, 1, 9, 10, 99, 100)],
        ["run2/day-10", "run10/day-2", "run10/day-10"],
    ],
    ids=lambda names: names[-1],
)
def test_unambiguous_names_are_ordered(names: list[str]) -> None:
    paths = [f"ocean@v1/{name}.nc" for name in names]
    assert _globs.sort_paths(reversed(paths)) == paths
    _globs.check_order(paths)


@pytest.mark.parametrize("seed", range(300))
def test_order_of_numbers_is_right_or_refused(seed: int) -> None:
    generator = random.Random(seed)
    prefix = generator.choice(["t", "t_", "t=", "", "run1.t", "run-2/z_"])
    format_number, divisor = generator.choice(
        [
            *((format_text.format, 8) for format_text in ("{}", "{:g}", "{:.3f}", "{:08.3f}")),
            *((format_text.format, 1000) for format_text in ("{:.2e}", "{:g}", "{:+g}")),
            (lambda number: str(number).replace(".", "p"), 8),
            (lambda number: f"{number:.0f}", 1),
            (lambda number: f"{int(number) + 200:03x}", 1),
        ]
    )
    # A hyphen after a letter is a sign only beside a name without one.
    numbers = generator.sample(range(generator.choice([0, -120]), 120), generator.randint(1, 6))
    numbers = sorted(number / divisor for number in {*numbers, 120})
    paths = [f"ocean@v1/{prefix}{format_number(number)}.nc" for number in numbers]
    result = _globs.sort_paths(generator.sample(paths, len(paths)))
    if result != paths:
        with pytest.raises(cep.InvalidRequestError, match="is ambiguous"):
            _globs.check_order(result)


def test_equal_fractions_in_one_field_do_not_hide_those_in_another() -> None:
    """The ranks 1 and 10 show that the second field is no fraction. The first may still be one."""
    names = [f"run@v1/c{value}/h0.{rank}.nc" for value in (0.25, 0.5) for rank in range(1, 11)]
    with pytest.raises(cep.InvalidRequestError, match="is ambiguous"):
        _globs.check_order(_globs.sort_paths(names))


@pytest.mark.parametrize(
    "names", [["6h", "12h", "1d"], ["9jan", "10jan", "1feb"], ["9", "1a", "20"]]
)
def test_numbers_with_different_suffixes_are_not_reordered(names: list[str]) -> None:
    with pytest.raises(cep.InvalidRequestError, match="is ambiguous"):
        _globs.check_order(_globs.sort_paths(f"run@v1/t{name}.nc" for name in names))


def test_parent_directory_in_a_glob_is_refused(
    cluster: LocalCluster, filesystem: cep.CepFileSystem
) -> None:
    version = cluster.publish_files({"a/1.nc": b"", "2.nc": b""})
    with pytest.raises(cep.InvalidRequestError, match="pass a pattern without"):
        filesystem.glob(f"{version}/a/../*.nc")


@pytest.mark.parametrize("brackets", ["[^a]", "[[:digit:]]", "[![:alpha:]]", "[x[:digit:]]"])
def test_brackets_that_a_shell_reads_differently_are_refused(
    cluster: LocalCluster, filesystem: cep.CepFileSystem, brackets: str
) -> None:
    version = cluster.publish_files({"a": b"", "1": b"", brackets: b""})
    for read in (filesystem.glob, filesystem.cat, cep.read_dataset):
        with pytest.raises(cep.InvalidRequestError, match="a shell and Python read differently"):
            read(f"{version}/{brackets}*")
    assert filesystem.glob(glob.escape(f"{version}/{brackets}")) == [f"{version}/{brackets}"]


@pytest.mark.parametrize(
    "names",
    [["jan", "feb"], ["2020_January", "2020_April"], ["apr2020", "aug2020"], ["DJF", "JJA"]],
)
def test_calendar_words_have_no_order(names: list[str]) -> None:
    with pytest.raises(cep.InvalidRequestError, match="may be parts of dates"):
        _globs.check_order(_globs.sort_paths(f"run@v1/sst_{name}.nc" for name in names))
    _globs.check_order(["run@v1/2020-01-jan.nc", "run@v1/2020-02-feb.nc", "run@v1/2021-feb.nc"])


def test_open_or_removed_version_is_not_listed_as_empty(
    cluster: LocalCluster, filesystem: cep.CepFileSystem
) -> None:
    name, removed = uuid.uuid4().hex, cluster.publish_files({"a": b"a"})
    run_command("rm", removed)
    cluster.client.publish(
        f"{name}@open", cluster.write_files({"a": b"a"}), cluster.get_node_directory(0)
    )
    for version in (f"{name}@open", removed):
        assert not filesystem.exists(version)
        for pattern in (f"{version}/*", f"{version}/**"):
            with pytest.raises(cep.VersionNotFoundError):
                filesystem.glob(pattern)
        with pytest.raises(cep.VersionNotFoundError):
            filesystem.find(version)
    assert filesystem.find(f"{name}@unknown") == filesystem.glob(f"{name}@*/a") == []
