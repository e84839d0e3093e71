"""`replicate` does not repair the damage that `scrub` lists if a surplus copy exists.

Trigger: a version with two copies is replicated while one holder is down, and that holder returns. One
of the three copies is then damaged. In the control, no holder is down, so there is no third copy.
Expected: after the documented remedy, `replicate` with the intended number of copies, `scrub` exits with 0.
Failure: `replicate --copies 2` exits with 0 and copies nothing. `scrub` keeps exiting with 1, and keeps
saying that `cep replicate` repairs the bytes.
"""

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import flip_byte, start_cluster

cluster = start_cluster("first", "second", "third")
_, path = cluster.publish_file("ocean@v1", generate_bytes(4 * MIB), "first", "second")
if not IS_CONTROL:
    cluster.stop_node("first")
    cluster.run_command("replicate", "ocean@v1", "--copies", 2)
    cluster.start_node("first")
flip_byte(path, 5)
assert cluster.run_json("scrub", "ocean@v1")[0] == 1, "the scrub found no damage"
assert cluster.run_json("replicate", "ocean@v1", "--copies", 2)[0] == 0, "the replication failed"
status, _ = cluster.run_json("scrub", "ocean@v1")
exit_with_verdict(status != 0, f"scrub status {status} after the repair")
