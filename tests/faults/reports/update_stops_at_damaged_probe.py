"""One damaged block under a probe ends an update with status 3, with available bytes neither received nor reported.

Trigger: `cep get --update` of a file that has changed in place. One byte of the holder's file is damaged, at its end.
Expected: as for a download, the update receives all available bytes, and reports the rest.
CONTROL=1 passes `--overwrite` in place of `--update`.
"""

import os

from harness import recorder, reports, script

MIB = recorder.MIB
FILE_BYTES = 24 * MIB


def find_violations():
    recorder.enter_namespaces()
    cluster = recorder.Cluster(1)
    cluster.add_holder("holder")
    data, earlier = recorder.generate_bytes(FILE_BYTES), recorder.generate_bytes(FILE_BYTES, 1)
    for version, content in (("run@1", earlier), ("run@2", data)):
        (cluster.directory / version).write_bytes(content)
        cluster.publish_path(version, cluster.directory / version, "holder", "--as=a")
        cluster.run_command("seal", version)
    cluster.run_command("get", "run@1", "-o", cluster.directory / "mirror")
    with open(cluster.directory / "run@2", "r+b") as file:
        os.pwrite(file.fileno(), bytes([data[-1] ^ 1]), FILE_BYTES - 1)
    option = "--overwrite" if script.IS_CONTROL else "--update"
    run = cluster.start_get("run@2", "mirror", data, option, prefix=["env", "CEP_AGENT=off"])
    recorder.wait_for_runs([run], 70)
    summary = run.get_summary()
    print(reports.describe_run(run, run.started_at))
    assert summary.get("state") == "unavailable", summary
    lacking_bytes = FILE_BYTES - summary["received_bytes"] - summary["resumed_bytes"]
    if reports.count_reported_bytes(summary) != lacking_bytes:
        yield f"status 3 lists {reports.count_reported_bytes(summary)} of {lacking_bytes} lacking bytes"


script.run_reproduction(find_violations)
