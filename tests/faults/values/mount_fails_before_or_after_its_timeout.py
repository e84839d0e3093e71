"""`--wait-for-holders` outlasts a shorter outage, and its time counts once for the repeated reads of a longer one.

Trigger: the only holder of the second part of a file is down for 50 s. One mount has 10 s, and another 10 minutes.
Expected: the first gives EIO from 10 s after its report, also to the next reads. The second returns the bytes.
CONTROL=1 kills no holder.
"""

import errno
import time
from concurrent.futures import ThreadPoolExecutor

from harness.file_tree import MIB, create_content, measure_call, publish_halves
from harness.local_cluster import start_cluster
from harness.mount_outages import start_observed_mount, stop_server
from harness.script import IS_CONTROL, run_reproduction

CONTENT = create_content(MIB // 4)
TIMEOUT_S = 10
# The mount writes a report up to half a second after its failure.
REPORT_DELAY_S = 2


def find_violations():
    with (
        start_cluster(node_count=2) as cluster,
        start_observed_mount(cluster, f"--wait-for-holders={TIMEOUT_S}s") as short_mount,
        start_observed_mount(cluster, "--wait-for-holders=10m") as long_mount,
        ThreadPoolExecutor() as executor,
    ):
        publish_halves(cluster, "a@1", "a", CONTENT, MIB // 8)
        with stop_server(cluster, "node-1") as outage:
            long_read = executor.submit(measure_call, (long_mount.path / "a@1/a").read_bytes)
            # With a timeout of its own, the last would outlast the outage.
            for index in range(0 if IS_CONTROL else 4):
                result, _ = measure_call((short_mount.path / "a@1/a").read_bytes)
                if getattr(result, "errno", None) != errno.EIO:
                    yield f"read {index} has returned {result!r:.40}"
                report_times_s = short_mount.list_report_times()
                if not report_times_s or time.monotonic() < report_times_s[0] + TIMEOUT_S - REPORT_DELAY_S:
                    yield f"read {index} has failed before the timeout"
            if (result := long_read.result()[0]) != CONTENT:
                yield f"the mount with the long timeout has returned {result!r:.40}"
        yield from long_mount.find_silences(outage, "node-1")


run_reproduction(find_violations)
