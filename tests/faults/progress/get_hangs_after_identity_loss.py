"""`cep get` neither completes nor reports if the only holder restarts with a damaged `identity`.

Trigger: one byte of `identity` changes while the node is stopped. It listens on a fixed port, as with
deploy/cep-node.service, and starts with a new ID.
Expected: the request completes, or reports its ranges within 30 s.
Failure: it receives no byte and reports no range; `stalled` says `no_source` or `queued`. The status
shows no unavailable byte. Only the timeout ends the request, with status 4.
"""

from harness import recorder
from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte, start_cluster

cluster = start_cluster()
cluster.add_holder("source", "--listen", f"{recorder.BRIDGE_ADDRESS}:7100")
data = generate_bytes(4 * MIB)
cluster.publish_file("ocean@v1", data, "source")
cluster.stop_node("source")
if not IS_CONTROL:
    flip_byte(cluster.directory / "source" / "identity", 10)
cluster.start_with_damaged_identity("source")
run = cluster.start_get("ocean@v1", "output", data, "a", "--timeout", "50s")
status = run.process.wait()
print("availability:", cluster.get_availability("ocean@v1"), "last line:", run.get_summary())
is_reported = any(report["seen_at"] - run.started_at <= 30 for report in run.list_reports())
exit_with_verdict(not (run.verify_output() or is_reported), f"status {status} without a report within 30 s")
