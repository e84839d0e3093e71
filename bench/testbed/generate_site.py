#!/usr/bin/env python3
"""Write a workload for `cargo xtask bench site`: a sample of the main job's hosts."""

from __future__ import annotations

import argparse
import json
import sys

import generate
from workload import format_workload

FULL_HOST_COUNT = 400
FULL_FIELD_COUNT = 1_960
MIN_FIELD_COUNT = FULL_FIELD_COUNT // 4
"""A smaller dataset would make the tasks of one host overlap much more than at full size."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("kind", choices=generate.KINDS)
    add("--hosts", type=int, default=25)
    add("--tasks-per-host", type=int, default=320)
    add("--holders", type=int, default=97)
    add("--hot-bytes", type=int, default=400 * 10**6)
    add("--fields", type=int, help="the dataset's size in fields of 21 MB; default: by --hosts")
    add("--jobs", type=int, default=1, help="the job count of the whole workload")
    add("--jobs-per-host", type=int, default=1)
    add("--seed", type=int, default=1)
    arguments = parser.parse_args()
    field_count = max(MIN_FIELD_COUNT, FULL_FIELD_COUNT * arguments.hosts // FULL_HOST_COUNT)
    generate.SCALES["site"] = generate.Scale(
        holder_count=arguments.holders,
        worker_count=arguments.hosts * arguments.tasks_per_host,
        field_count=arguments.fields or field_count,
        depth_count=12,
        row_count=120,
        hot_bytes=arguments.hot_bytes,
        request_bytes=16 * 10**6,
        worker_bytes_per_s=200 * 10**6,
        tasks_per_host=arguments.tasks_per_host,
    )
    workload = generate.build_workload(arguments.kind, "site", arguments.seed)
    document = json.loads(format_workload(workload))
    for index, worker in enumerate(document["workers"] if arguments.jobs > 1 else []):
        job_index = index * arguments.jobs_per_host // arguments.tasks_per_host % arguments.jobs
        worker["job"] = f"job{job_index}"
    json.dump(document, sys.stdout)


if __name__ == "__main__":
    main()
