"""After the loss of a state file, a rerun replaces a partial output by an empty file.

Trigger: the only holder dies for good during `cep get --allow-partial`, so the partial output is the last
copy of its bytes. `OUTPUT.cep/payload` is then deleted, as by a user who frees the doubled space, or
`OUTPUT.cep/journal` is truncated. The same command runs again, without `--overwrite`.
CONTROL=1 leaves the state intact.
Expected: the partial output keeps its bytes. A lost state file "costs a new download and nothing else".
Failure: the output has 0 bytes.
"""

from harness.downloads import publish_files, start_cluster
from harness.recorder import MIB, generate_bytes, wait_until
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
expected = generate_bytes(16 * MIB)
publish_files(cluster, "ocean@v1", {"a": expected})


def start_downloads():
    options = ["--allow-partial", "--download-limit", "4MB"]
    return [cluster.start_get("ocean@v1", name, expected, *options) for name in ("first", "second")]


runs = start_downloads()
wait_until(lambda: all(run.get_maximum("durable_bytes") > 6 * MIB for run in runs), "progress")
cluster.kill_server("holder-0")
assert [run.process.wait(90) for run in runs] == [3, 3]
old_lengths = [run.output.stat().st_size for run in runs]
if not IS_CONTROL:
    (cluster.directory / "first.cep" / "payload").unlink()
    (cluster.directory / "second.cep" / "journal").write_bytes(b"")
runs = start_downloads()
statuses = [run.process.wait(90) for run in runs]
new_lengths = [run.output.stat().st_size for run in runs]
has_lost_bytes = any(new < old for old, new in zip(old_lengths, new_lengths, strict=False))
exit_with_verdict(has_lost_bytes, f"statuses {statuses}; the outputs had {old_lengths} bytes, and have {new_lengths}")
