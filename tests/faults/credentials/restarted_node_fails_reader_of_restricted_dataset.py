"""A node that starts without a scheduler delays a listed reader, and must not end its download with status 1 or 3.

Trigger: the only holder of a restricted dataset restarts while it is cut off from the schedulers. bob, who reaches
both, starts a download. The partition ends after 50 s, when the holder's lease would have expired.
Expected: the bytes are reported within 30 s, no report is confirmed, and the download then completes.
CONTROL=1 restarts the holder without the partition.
"""

import time
from collections.abc import Iterator

from harness.access import start_cluster
from harness.packets import set_input_rules
from harness.recorder import MIB, Host, generate_bytes
from harness.script import IS_CONTROL, run_reproduction

VERSION, PARTITION_S, REPORT_TIMEOUT_S = "ocean@v1", 50, 30


def find_violations() -> Iterator[str]:
    cluster, data = start_cluster(), generate_bytes(16 * MIB)
    host, bob = Host(), cluster.issue_credential("reader", "bob")
    cluster.add_holder("holder", prefix=host.prefix)
    cluster.run_command("dataset", "set", "ocean", "--readers=bob")
    cluster.publish_file(VERSION, data, "holder")
    cluster.kill_server("holder")
    if not IS_CONTROL:
        set_input_rules(host, *(f"tcp sport {address.split(':')[1]} drop" for address in cluster.addresses.values()))
    cluster.start_server("holder")

    cluster.config = bob
    run = cluster.start_get(VERSION, "output", data)
    time.sleep(0 if IS_CONTROL else REPORT_TIMEOUT_S)
    if not IS_CONTROL and not run.list_reports():
        yield f"there is no report after {REPORT_TIMEOUT_S} s"
    time.sleep(0 if IS_CONTROL else PARTITION_S - REPORT_TIMEOUT_S)
    if not IS_CONTROL and run.get_maximum("received_bytes"):
        yield "the holder has served a restricted dataset by its stored list"
    set_input_rules(host)
    status = run.process.wait(90)
    print(*run.list_reports(), sep="\n")
    if status or not run.verify_output():
        yield f"the download has ended with status {status}"


run_reproduction(find_violations)
