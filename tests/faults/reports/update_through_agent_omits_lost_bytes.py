"""An update through an agent ends with status 3, and omits most of the lost bytes from its report.

Trigger: `cep get --update` of an edited file on a host with an agent. The only holder is killed during the comparison.
Expected: received, resumed and reported bytes add up to the request, and that report comes within 30 s.
WAITS=1 passes `--wait-for-holders`, and checks the time of the complete report. CONTROL=1 uses no agent.
"""

import time

from harness import recorder, reports, script

MIB = recorder.MIB
FILE_BYTES = 24 * MIB
WAITS = script.get_parameter("WAITS", 0)


def find_violations():
    recorder.enter_namespaces()
    cluster = recorder.Cluster(1)
    cluster.add_holder("fast")
    cluster.add_holder("slow", "--upload-limit=300kB")
    data, earlier = recorder.generate_bytes(FILE_BYTES), bytearray(recorder.generate_bytes(FILE_BYTES, 1))
    for offset in range(0, FILE_BYTES, 4 * MIB):
        earlier[offset : offset + MIB] = data[offset : offset + MIB]
    for version, content, holder in (("run@1", earlier, "fast"), ("run@2", data, "slow")):
        (cluster.directory / version).write_bytes(content)
        cluster.publish_path(version, cluster.directory / version, holder, "--as=a")
        cluster.run_command("seal", version)
    cluster.run_command("get", "run@1", "-o", cluster.directory / "mirror")
    prefix = ["env", "CEP_AGENT=" + ("off" if script.IS_CONTROL else "start")]
    options = ["--update", *(["--wait-for-holders=15s"] if WAITS else [])]
    run = cluster.start_get("run@2", "mirror", data, *options, prefix=prefix)
    recorder.wait_until(lambda: run.get_maximum("received_bytes") > MIB, "first MiB")
    cluster.kill_server("slow")
    killed_at = time.monotonic()
    recorder.wait_for_runs([run], 70)
    summary = run.get_summary()
    print(reports.describe_run(run, killed_at))
    assert summary.get("state") == "unavailable", summary
    lacking_bytes = FILE_BYTES - summary["received_bytes"] - summary["resumed_bytes"]
    if reports.count_reported_bytes(summary) != lacking_bytes:
        yield f"status 3 lists {reports.count_reported_bytes(summary)} of {lacking_bytes} lacking bytes"
    else:
        report = next(x for x in run.list_reports() if reports.count_reported_bytes(x) >= lacking_bytes)
        if report["seen_at"] > killed_at + 30:
            yield f"the complete report comes after {report['seen_at'] - killed_at:.1f} s"


script.run_reproduction(find_violations)
