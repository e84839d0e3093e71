"""Busy holders refer their readers to the scheduler."""

import random
from pathlib import Path

import pytest
from hot_region import run_readers
from local_cluster import start_cluster

READER_COUNT = 200
# Readers that are short of CPU time do not saturate an unthrottled holder, which then serves them
# all. So they read further versions until it has referred enough of them for some to overlap.
MAX_BURST_COUNT, MIN_REFERRAL_COUNT = 10, 20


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
        read_bytes = region_bytes // 2
        for _ in range(1 if options else MAX_BURST_COUNT):
            url = f"{cluster.publish_path(source)}/hot"
            result = run_readers(cluster.config, url, source / "hot", READER_COUNT, read_bytes)
            statistics = result[1]
            if statistics.busy_pull_count >= MIN_REFERRAL_COUNT:
                break
    assert statistics.busy_pull_count > 0
    assert statistics.relayed_bytes > 0
    if options:
        assert statistics.relayed_bytes > READER_COUNT * region_bytes / 2
