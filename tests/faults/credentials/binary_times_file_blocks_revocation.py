"""`authority.times/NAME` with invalid UTF-8 makes `credential revoke` exit with 1.

Trigger: the high bit of its first byte is flipped. CONTROL=1 leaves it intact.
Expected: "A damaged record counts as none, so that it cannot prevent a revocation."
"""

from harness.recorder import enter_namespaces
from harness.schedulers import SchedulerCluster
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = SchedulerCluster(1)
path = cluster.config.with_name("authority.times") / "reader"
content = bytearray(path.read_bytes())
content[0] ^= 0 if IS_CONTROL else 0x80
path.write_bytes(content)
result = cluster.run_operator_command("credential", "revoke", "reader")
exit_with_verdict(result.returncode != 0, f"status {result.returncode} {result.stderr.strip()}")
