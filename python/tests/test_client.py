"""`cep.Client` and the `cep` command of the package."""

import pickle
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_cluster import LocalCluster, run_command

import cep
from cep.client import Entry, Version


def test_publishes_seals_and_lists(cluster: LocalCluster) -> None:
    client, version = cluster.client, cluster.create_version_name()
    source = cluster.write_files({"a": b"12345", "d/b": b"", "d/e/c": b"67"})
    assert client.publish(version, source, cluster.get_node_directory(0)) == (3, 7, False, 0)
    assert Version(version) in client.list_versions()
    with pytest.raises(cep.InvalidRequestError, match="4"):
        client.seal(version, expected_file_count=4)

    sealed = client.seal(version, expected_file_count=3, expected_byte_count=7)
    assert sealed in client.list_versions()
    assert sealed.digest in run_command("seal", version).stdout
    assert client.list_directory(version) == [(f"{version}/a", 5), (f"{version}/d", None)]
    files = client.list_directory(f"cep://{version}/d/", recursive=True)
    assert files == [(f"{version}/d/b", 0), (f"{version}/d/e/c", 2)]
    assert client.stat(f"{version}/d/e/c") == Entry(f"{version}/d/e/c", 2)
    assert client.read(f"{version}/d/b") == b""


def test_publishes_with_a_parent(cluster: LocalCluster) -> None:
    client, node_directory = cluster.client, cluster.get_node_directory(0)
    parent = cluster.publish_files({"b": b"12", "c": b"3", "d/e": b"4"})
    version, source = f"{parent}.1", cluster.write_files({"a": b"5", "c": b"67"})
    with pytest.raises(TypeError, match="list of paths"):
        client.publish(version, source, node_directory, parent=parent, removed_paths="d")
    client.publish(version, source, node_directory, parent=parent, removed_paths=["d"])
    client.seal(version, expected_file_count=3)
    assert [client.read(f"{version}/{name}") for name in "abc"] == [b"5", b"12", b"67"]
    assert client.read(f"{parent}/c") == b"3"


def test_seal_requires_every_part(cluster: LocalCluster) -> None:
    client, version = cluster.client, cluster.create_version_name()
    node_directory = cluster.get_node_directory(0)
    first, second = cluster.write_files({"a": b"1"}), cluster.write_files({"b": b"2"})
    (second / "link").symlink_to(first / "a")
    client.publish(version, first, node_directory, part=(0, 2))
    with pytest.raises(cep.InvalidRequestError, match="symbolic link"):
        client.publish(version, second, node_directory, part=(1, 2))
    with pytest.raises(cep.InvalidRequestError, match="part 1/2 is missing"):
        client.seal(version)

    client.publish(version, second, node_directory, part=(1, 2), follow_external_links=True)
    expected = client.seal(version, dry_run=True)

    assert Version(version) in client.list_versions()
    assert client.seal(version, expected_file_count=3) == expected


def test_one_version_name_has_one_content(cluster: LocalCluster, content: bytes) -> None:
    version, node_directory = cluster.publish_files({"a": content}), cluster.get_node_directory(1)
    changed = content[:-1] + bytes([content[-1] ^ 1])
    with pytest.raises(cep.InvalidRequestError):
        cluster.client.publish(version, cluster.write_files({"a": changed}), node_directory)
    identical = cluster.write_files({"a": content})
    assert cluster.client.publish(version, identical, node_directory).is_replica


def test_lists_a_version_that_was_removed_and_sealed_again(cluster: LocalCluster) -> None:
    source = cluster.write_files({"a": b"12345"})
    version, client = cluster.publish_path(source), cluster.client
    expected = client.list_directory(version)

    run_command("rm", version)
    client.publish(version, source, cluster.get_node_directory(0))
    client.seal(version)

    assert client.list_directory(version) == expected


def test_reads_interleaved_parts(cluster: LocalCluster, content: bytes) -> None:
    version, rows = cluster.create_version_name(), content[:100_000]
    path = cluster.write_files({"rows": rows}) / "rows"
    for node in range(2):
        patterns = [(node * 100, 100, 200, 500)]
        cluster.client.publish(version, path, cluster.get_node_directory(node), patterns=patterns)
    cluster.client.seal(version)
    client = cep.Client()
    assert client.read(f"{version}/rows", 150, 77_777) == rows[150:77_777]
    assert client.get_statistics().scheduled_request_count == 0


def test_patterns_are_united_in_ascending_order(url: str, content: bytes) -> None:
    patterns = [(999_990, 7, 10, 3, 1_000_000, 2), (5, 3), (6, 4)]
    starts = [999_990 + 10 * row + 1_000_000 * plane for plane in range(2) for row in range(3)]
    expected = content[5:10] + b"".join(content[start : start + 7] for start in starts)
    assert cep.Client().read_patterns(url, patterns) == expected


def test_large_read_is_one_scheduled_request(cluster: LocalCluster) -> None:
    content = random.Random(2).randbytes(80 << 20)
    version, client = cluster.publish_files({"b": content, "a": b"first"}, [1, 2]), cep.Client()
    ranges = [(1 << 20, None), (0, 10), (-3, None), (7, 7)]
    results = client.read_ranges(f"{version}/b", ranges)
    assert results == [content[start:end] for start, end in ranges]
    statistics = client.get_statistics()
    assert (statistics.direct_pull_count, statistics.scheduled_request_count) == (0, 1)


def test_threads_share_a_client(url: str, content: bytes) -> None:
    client, starts = cep.Client(), range(0, len(content), 9973)
    with ThreadPoolExecutor(16) as pool:
        results = list(pool.map(lambda start: client.read(url, start, start + 20_000), starts))
    assert results == [content[start : start + 20_000] for start in starts]


def test_downloads_and_resumes(url: str, content: bytes, tmp_path: Path) -> None:
    client, output = cep.Client(), tmp_path / "output"
    assert client.download(url, output) == (len(content), len(content), 0)
    assert client.download(url, output) == (len(content), 0, len(content))
    assert output.read_bytes() == content
    with pytest.raises(cep.InvalidRequestError):
        client.download(url, output, [(1, 2, 10, 2)])
    client.download(url, output, [(1, 2, 10, 2)], overwrite=True)
    assert output.read_bytes() == content[1:3] + content[11:13]


def test_accepts_path_objects_and_the_home_directory(
    url: str, content: bytes, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.chdir(tmp_path)
    cep.Client().download(Path(url.removeprefix("cep://")), "~/output")
    assert (tmp_path / "output").read_bytes() == content


@pytest.mark.parametrize(
    "pattern", [(3_000_000, 2), (0, 1, 1 << 62, 9), (0, 1, 2), (-1, 5), (), (1 << 70, 1)]
)
def test_rejects_invalid_patterns(url: str, pattern: tuple[int, ...]) -> None:
    with pytest.raises(cep.InvalidRequestError):
        cep.Client().read_patterns(url, [pattern])


def test_reader_cannot_publish(cluster: LocalCluster) -> None:
    reader, source = cep.Client(cluster.directory / "reader.toml"), cluster.write_files({"a": b"1"})
    with pytest.raises(cep.CepError, match="publisher"):
        reader.publish("denied@v1", source, cluster.get_node_directory(0))


def test_reports_a_missing_configuration(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("CEP_CONFIG", raising=False)
    with pytest.raises(cep.InvalidRequestError, match="CEP_CONFIG"):
        cep.Client()
    with pytest.raises(cep.InvalidRequestError, match="absent.toml"):
        cep.Client(tmp_path / "absent.toml")


def test_errors_survive_pickling() -> None:
    error = pickle.loads(pickle.dumps(cep.UnavailableError("message", [("a", 1, 2, "corrupt")])))
    assert (str(error), error.ranges) == ("message", [cep.UnavailableRange("a", 1, 2, "corrupt")])


def test_removal_during_a_transfer(cluster: LocalCluster) -> None:
    version = cluster.publish_files({"a": bytes(4 << 20)})
    with cluster.client.stream(f"{version}/a", window="256KiB") as blocks:
        next(blocks)
        run_command("rm", version)
        with pytest.raises(cep.VersionRemovedError):
            list(blocks)
