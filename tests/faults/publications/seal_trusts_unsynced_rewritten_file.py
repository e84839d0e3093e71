"""A seal accepts a rewritten file from the page cache, and a power loss then destroys the sealed version.

Trigger: between `publish` and `seal`, the file is created again with the same bytes, as by `tar -x` or a repeated job.
The seal hashes it and exits with 0. Then the node loses power. CONTROL=1 does not write the file again.
Expected: the seal fails, or the version is readable after the restart.
"""

from harness.power import PowerCluster
from harness.recorder import MIB, enter_namespaces, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

enter_namespaces()
cluster = PowerCluster(1)
cluster.add_nodes("holder")
data, path = generate_bytes(4 * MIB), cluster.directory / "holder" / "thetao.bin"
path.write_bytes(data)
cluster.publish_path("ocean@v1", path, "holder", "--as=a")
if not IS_CONTROL:
    path.unlink()
    path.write_bytes(data)
if cluster.run_command("seal", "ocean@v1", check=False).returncode == 2:
    exit_with_verdict(False, "")
cluster.cut_power(["holder"], lambda: None, 0)
cluster.stop_node("holder")
cluster.start_node("holder")
print(f"the file has {path.stat().st_size} bytes")
exit_with_verdict(cluster.download_file("ocean@v1", data) != 0, "a power loss has destroyed a sealed version")
