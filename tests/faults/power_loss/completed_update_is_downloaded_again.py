"""After a completed `--update` and a power loss, the same command downloads the whole output again.

Trigger: a range of a file is updated to a version in which that file has grown, so the selected bytes are equal. The
command exits with 0, and the worker's disk loses power. FAULT=kill instead kills the command just after the exchange.
Expected: the rerun verifies the output and receives nothing, also if the holder is down (LOSES_HOLDER=1).
CONTROL=1 omits the fault.
"""

from harness import downloads, power, recorder, script

FAULT = script.get_parameter("FAULT", "power")
LOSES_HOLDER = script.get_parameter("LOSES_HOLDER", 0)
RANGE_BYTES = 64 * recorder.MIB


def find_violations():
    recorder.enter_namespaces()
    cluster = power.PowerCluster(1)
    cluster.add_nodes("holder")
    cluster.add_disk("worker")
    data = recorder.generate_bytes(RANGE_BYTES + 2 * recorder.MIB)
    cluster.publish_file("run@v1", data[: -recorder.MIB], "holder")
    cluster.publish_file("run@v2", data, "holder")
    output, options = cluster.directory / "worker" / "output", ["a", f"--range=0:{RANGE_BYTES}", "--update"]
    cluster.run_command("get", "run@v1", *options, "-o", output)
    first_inode = output.stat().st_ino
    run = cluster.start_get("run@v2", output, data[:RANGE_BYTES], *options)
    if FAULT == "kill" and not script.IS_CONTROL:
        while output.stat().st_ino == first_inode:
            assert run.process.poll() is None, "the update has ended without an exchange"
        run.process.kill()
        assert run.process.wait() == -9, "the update has ended before the signal"
    else:
        assert run.process.wait() == 0
        if not script.IS_CONTROL:
            cluster.cut_power(["worker"], lambda: None, 0)
    assert run.verify_output()
    print(cluster.run_command("verify", output).stdout.strip())
    if LOSES_HOLDER:
        cluster.kill_server("holder")
    status, summary = downloads.run_get(cluster, "run@v2", *options, "-o", output)
    print(f"rerun: status {status}, received {summary['received_bytes']}, resumed {summary['resumed_bytes']}")
    if status or summary["received_bytes"]:
        yield f"the rerun on the intact output exits with {status} and receives {summary['received_bytes']} bytes"


script.run_reproduction(find_violations)
