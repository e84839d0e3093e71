"""With a missing or zeroed journal, an intact output counts as changed.

Trigger: `OUTPUT.cep/journal` of a complete output is deleted or zeroed. CONTROL=1 leaves it.
Expected: the rerun exits with 0, since that "costs a new download and nothing else" (docs/outputs.md).
`cep verify` exits with 2 for the missing state (`cep verify --help`).
Failure: the rerun exits with 2, and `cep verify` with 1, which means that the output has changed.
"""

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
publish_files(cluster, "ocean@v1", {"a": generate_bytes(100_000)})
violation_count = 0
for damage in ("deleted", "zeroed"):
    output, journal = cluster.directory / damage, cluster.directory / f"{damage}.cep" / "journal"
    assert run_get(cluster, "ocean@v1", "--output", output)[0] == 0
    if not IS_CONTROL and damage == "deleted":
        journal.unlink()
    elif not IS_CONTROL:
        journal.write_bytes(bytes(journal.stat().st_size))
    verify_status = cluster.run_command("verify", output, check=False).returncode
    rerun_status, _ = run_get(cluster, "ocean@v1", "--output", output)
    print(f"{damage} journal: verify exits with {verify_status}, and the rerun with {rerun_status}")
    violation_count += rerun_status != 0 or (damage == "deleted" and verify_status == 1)
exit_with_verdict(violation_count > 0, f"{violation_count} of 2 intact outputs were rejected")
