"""Workers whose output file system blocks stall the downloads of healthy hosts, although the holder is idle.

Trigger: BLOCKED_COUNT workers on separate hosts download one file to a file system, which is frozen after 2 s, like
a shared scratch that hangs. Three workers on other hosts then download that file to a healthy disk.
Expected: they complete without a `stalled` event. The holder needs 8 s for one copy.
CONTROL=1 gives the blocked workers `--no-relay`.
"""

import time

from harness import downloads, recorder, reports, script

BLOCKED_COUNT = script.get_parameter("BLOCKED_COUNT", 40)


def find_violations():
    recorder.enter_namespaces()
    cluster = recorder.Cluster(1)
    cluster.add_holder("holder-0", "--upload-limit=4MB")
    scratch = cluster.directory / "scratch"
    recorder.run_shell(f"truncate -s 2G {scratch}.image; mkfs.ext4 -q {scratch}.image")
    downloads.mount_filesystem(f"{scratch}.image", scratch, "-o", "loop")
    data = recorder.generate_bytes(32 * recorder.MIB)
    downloads.publish_files(cluster, "ocean@v1", {"a": data})
    blocked_hosts = [recorder.Host() for _ in range(BLOCKED_COUNT)]
    healthy_hosts = [recorder.Host() for _ in range(3)]
    options = ["--no-relay"] if script.IS_CONTROL else []
    blocked_runs = [
        cluster.start_get("ocean@v1", f"scratch/{index}", data, *options, prefix=host.prefix)
        for index, host in enumerate(blocked_hosts)
    ]
    reports.wait_for_acknowledgements(blocked_runs)
    time.sleep(2)
    recorder.run_shell(f"fsfreeze -f {scratch}")
    try:
        time.sleep(1)
        runs = [
            cluster.start_get("ocean@v1", f"healthy-{index}", data, "--stall-timeout=60s", prefix=host.prefix)
            for index, host in enumerate(healthy_hosts)
        ]
        recorder.wait_for_runs(runs, 200)
    finally:
        for run in blocked_runs:
            run.process.kill()
        recorder.run_shell(f"fsfreeze -u {scratch}")
    for run in runs:
        description = reports.describe_run(run, run.started_at)
        print(description)
        if reports.list_events(run, "stalled") or run.get_summary().get("state") != "complete":
            yield f"a healthy download has stalled: {description}"


script.run_reproduction(find_violations)
