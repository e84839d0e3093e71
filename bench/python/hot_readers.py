"""Times fsspec readers on one region that one of 8 nodes holds. See README.md."""

import argparse
import random
import tempfile
from pathlib import Path

from hot_region import run_readers
from local_cluster import start_cluster


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--readers", type=int, default=200, help="a multiple of 10")
    parser.add_argument("--region-bytes", type=int, default=4 << 20)
    parser.add_argument("--read-bytes", type=int, nargs="+", default=[4 << 20, 256 << 10])
    parser.add_argument("--upload-limit", help="the rate of each node, such as 20MB")
    arguments = parser.parse_args()
    options = ["--upload-limit", arguments.upload_limit] if arguments.upload_limit else []
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), 8, options) as cluster,
    ):
        source = cluster.write_files({"hot": random.randbytes(arguments.region_bytes)})
        for read_bytes in arguments.read_bytes:
            url = f"{cluster.publish_path(source)}/hot"
            seconds, statistics = run_readers(
                cluster.config, url, source / "hot", arguments.readers, read_bytes
            )
            relayed_share = statistics.relayed_bytes / (arguments.readers * arguments.region_bytes)
            print(f"reads of {read_bytes} bytes: {seconds:.2f} s, {relayed_share:.0%} relayed")
            print(f"  {statistics}", flush=True)


if __name__ == "__main__":
    main()
