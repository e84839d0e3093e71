"""Runs the commands of `docs/running-models.md`. Each sealed step must equal the model's files."""

import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from local_cluster import LocalCluster, run_command

import cep

GUIDE = (Path(__file__).parents[2] / "docs" / "running-models.md").read_text()
FIRST_FILE_STEP, LATER_FILE_STEP, FIRST_ZARR_STEP, LATER_ZARR_STEP = [
    block for block in re.findall(r"```sh\n(.*?)```", GUIDE, re.DOTALL) if "cep publish" in block
]
RANK_COUNT = 2

pytestmark = pytest.mark.filterwarnings("ignore:.*onsolidated metadata", "ignore:Object at")


def run_step(cluster: LocalCluster, script: str, step: int, directory: Path, node: int = 0) -> str:
    """Runs `script` with `directory` as the model's, and returns its standard output."""
    paths = {"/scratch/run": directory, "/srv/cep": cluster.get_node_directory(node)}
    script = re.sub("|".join(paths), lambda match: str(paths[match[0]]), script)
    command = ["bash", "-c", f'cep() {{ "{sys.executable}" -m cep "$@"; }}\n{script}']
    variables = os.environ | {"STEP": str(step), "CEP_CONFIG": str(cluster.config)}
    return subprocess.run(
        command, env=variables, check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def read_tree(root: Path) -> dict[str, bytes]:
    return {str(it.relative_to(root)): it.read_bytes() for it in root.rglob("*") if it.is_file()}


def download_step(cluster: LocalCluster, step: int) -> dict[str, bytes]:
    output = cluster.directory / f"output-{step}"
    run_command("--config", cluster.config, "get", f"run@step-{step}", "--output", output)
    return read_tree(output)


def remove_step(cluster: LocalCluster, step: int) -> None:
    run_command("--config", cluster.config, "rm", f"run@step-{step}", "--delete-pinned-copies")


def append_step(store: Path, step: int) -> None:
    values = np.random.default_rng(step).random((1, 10 * RANK_COUNT))
    dataset = xr.Dataset({"thetao": (("time", "x"), values)})
    if step:
        dataset.to_zarr(store, append_dim="time")
    else:
        dataset.to_zarr(store, encoding={"thetao": {"chunks": (2, 10)}})


def test_one_file_for_each_step_includes_missed_and_removed_steps(
    own_cluster: LocalCluster, tmp_path: Path
) -> None:
    (directory := tmp_path / "run").mkdir()
    for step in range(7):
        (directory / f"history-{step}.nc").write_text(f"step {step}")
        if step == 2:
            # This step fails between its publication and its seal.
            run_step(own_cluster, LATER_FILE_STEP.partition("&& cep seal")[0], step, directory)
            continue
        output = run_step(
            own_cluster, LATER_FILE_STEP if step else FIRST_FILE_STEP, step, directory
        )
        assert (": 2 files" if step in (3, 5) else ": 1 file") in output.splitlines()[0]
        if step == 4:
            remove_step(own_cluster, step)
        elif step:
            assert download_step(own_cluster, step) == read_tree(directory)


def test_zarr_steps_follow_old_timestamps_renames_and_gaps(
    own_cluster: LocalCluster, tmp_path: Path
) -> None:
    store, expected_trees = tmp_path / "run", {}
    for step in range(8):
        append_step(store, step)
        if step == 1:
            (store / "notes").mkdir()
            (store / "notes" / "a").write_text("first")
            (store / "notes" / "b").write_text("other")
        elif step == 2:
            (store / "notes" / "b").replace(store / "notes" / "a")
        elif step == 3:
            continue
        elif step == 6:
            (store / "notes").rename(store / "remarks")
        for path in store.rglob("*"):
            if path.stat().st_mtime:
                os.utime(path, (0, 0))
        run_step(own_cluster, LATER_ZARR_STEP if step else FIRST_ZARR_STEP, step, store)
        if step == 5:
            remove_step(own_cluster, step)
        else:
            expected_trees[step] = read_tree(store)
    assert download_step(own_cluster, 7) == expected_trees[7]
    assert download_step(own_cluster, 0) == expected_trees[0]


def test_zarr_steps_of_several_ranks(own_cluster: LocalCluster, tmp_path: Path) -> None:
    store, expected_trees = tmp_path / "run", {}
    for step in range(5):
        append_step(store, step)
        files, script = read_tree(store), LATER_ZARR_STEP if step else FIRST_ZARR_STEP
        publish, seal = script.replace("--remove-missing", "").split("&&")
        for rank in range(RANK_COUNT):
            for name, content in files.items():
                path = tmp_path / f"rank-{rank}" / name
                is_foreign = name[-1].isdigit() and int(name[-1]) != rank
                if not is_foreign and (not path.exists() or path.read_bytes() != content):
                    path.parent.mkdir(parents=True, exist_ok=True)
                    path.write_bytes(content)
            if step != 2:
                command = f"{publish} --part {rank}/{RANK_COUNT}"
                run_step(own_cluster, command, step, tmp_path / f"rank-{rank}", rank)
        if step != 2:
            run_step(own_cluster, seal, step, store)
            expected_trees[step] = files
    assert {step: download_step(own_cluster, step) for step in expected_trees} == expected_trees


def test_only_files_that_the_node_serves_from_the_same_path_are_inherited(
    own_cluster: LocalCluster,
) -> None:
    client, node_directory = own_cluster.client, own_cluster.get_node_directory(0)
    first = own_cluster.write_files({"a": b"a", "d/b": b"b", "empty": b""})
    second = own_cluster.write_files({"c": b"c"})

    def publish_changes(step: int, path: Path, node: int, removed_paths: list[str]) -> int:
        return client.publish(
            f"run@step-{step}",
            path,
            own_cluster.get_node_directory(node),
            parent="run@latest",
            removed_paths=removed_paths,
            skip_unchanged=True,
        ).file_count

    client.publish("run@step-0", first, node_directory)
    client.seal("run@step-0")
    assert [publish_changes(1, first, 0, []), publish_changes(1, second, 1, [])] == [0, 1]
    assert client.seal("run@step-1").file_count == 4
    assert publish_changes(2, first, 0, ["d"]) == 1
    assert client.seal("run@step-2").file_count == 4
    assert publish_changes(3, first, 1, []) == 2
    moved = first.rename(first.with_name("moved"))
    assert publish_changes(4, moved, 0, []) == 2
    with pytest.raises(cep.InvalidRequestError, match="every other --part"):
        client.publish(
            "run@step-5",
            moved,
            node_directory,
            parent="run@latest",
            remove_missing=True,
            part=(0, 2),
        )


def publish_ranks(
    cluster: LocalCluster, step: int, directories: list[Path], removed_paths: tuple[str, ...] = ()
) -> None:
    """Publish the directory of each rank. The last rank removes `removed_paths`."""
    for rank, directory in enumerate(directories):
        cluster.client.publish(
            f"run@step-{step}",
            directory,
            cluster.get_node_directory(0),
            part=(rank, len(directories)),
            parent="run@latest" if step else None,
            removed_paths=list(removed_paths) if directory == directories[-1] else [],
            skip_unchanged=step > 0,
        )


def test_removed_directory_keeps_the_unchanged_files_of_another_rank(
    own_cluster: LocalCluster,
) -> None:
    directories = [
        own_cluster.write_files({"d/a": b"a"}),
        own_cluster.write_files({"d/b": b"b", "c": b"c"}),
    ]
    publish_ranks(own_cluster, 0, directories)
    own_cluster.client.seal("run@step-0")
    (directories[1] / "d" / "b").rename(directories[1] / "b")
    publish_ranks(own_cluster, 1, directories, ("d",))
    own_cluster.client.seal("run@step-1")
    assert download_step(own_cluster, 1) == {"b": b"b", "c": b"c", "d/a": b"a"}


def test_seal_refuses_other_content_for_an_omitted_file_until_it_is_deleted(
    own_cluster: LocalCluster,
) -> None:
    directories = [own_cluster.write_files({"a": b"old", name: b"own"}) for name in "bc"]
    publish_ranks(own_cluster, 0, directories)
    own_cluster.client.seal("run@step-0")
    (directories[0] / "a").write_bytes(b"new")
    publish_ranks(own_cluster, 1, directories)
    with pytest.raises(cep.InvalidRequestError, match='file "a": the replicas on .* disagree'):
        own_cluster.client.seal("run@step-1")
    (directories[1] / "a").unlink()
    publish_ranks(own_cluster, 1, directories, ("a",))
    own_cluster.client.seal("run@step-1")
    assert download_step(own_cluster, 1) == {"a": b"new", "b": b"own", "c": b"own"}


def test_later_publication_of_one_publisher_replaces_an_omitted_file(
    own_cluster: LocalCluster,
) -> None:
    directory = own_cluster.write_files({"a": b"old", "b": b"own"})
    for step in range(2):
        publish_ranks(own_cluster, step, [directory])
        if step:
            correction = own_cluster.write_files({"a": b"new"})
            node_directory = own_cluster.get_node_directory(0)
            own_cluster.client.publish(
                "run@step-1", correction, node_directory, parent="run@step-0"
            )
        own_cluster.client.seal(f"run@step-{step}")
    assert download_step(own_cluster, 1) == {"a": b"new", "b": b"own"}
