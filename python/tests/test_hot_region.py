"""Busy holders refer their readers to the scheduler."""

import random
from pathlib import Path

import pytest
from hot_region import run_readers
from local_cluster import start_cluster

READER_COUNT = 200


@pytest.mark.parametrize(
    ("region_bytes", "options"),
    [(1 << 20, ["--upload-limit", "4MB"]), (8 << 20, [])],
    ids=["slow link", "unthrottled link"],
)
def test_readers_of_a_hot_region_use_other_sources(
    tmp_path: Path, region_bytes: int, options: list[str]
) -> None:
    with start_cluster(tmp_path, 4, options) as cluster:
        source = cluster.write_files({"hot": random.Random(7).randbytes(region_bytes)})
        url, read_bytes = f"{cluster.publish_path(source)}/hot", region_bytes // 2
        _, statistics = run_readers(cluster.config, url, source / "hot", READER_COUNT, read_bytes)
    assert statistics.busy_pull_count > 0
    assert statistics.relayed_bytes > 0
    if options:
        assert statistics.relayed_bytes > READER_COUNT * region_bytes / 2
