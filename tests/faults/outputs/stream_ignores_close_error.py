"""A stream that is redirected to a file exits with 0 although the file lacks most of its bytes.

Trigger: `cep get --output - > FILE` exceeds the quota of a file system that reports failed writes at `close` and
`fsync`, as NFS does. `cat` exits with 1 there.
Expected: status 1, since "Only status 0 means complete", and "An error in `fsync` or `close` exits 1".
CONTROL=1 makes the quota sufficient.
"""

import subprocess
import sys

from harness.recorder import BINARY, MIB, Cluster, enter_namespaces, generate_bytes, run_shell, wait_until
from harness.scale import add_holders
from harness.script import IS_CONTROL, PYTHON

FILESYSTEM = """
import errno, os, sys
import fuse

SOURCE_DIRECTORY, MOUNT_POINT, QUOTA_BYTES = sys.argv[1:]
failed_paths = set()

class QuotaFilesystem(fuse.Operations):
    def getattr(self, path, descriptor=None):
        status = os.lstat(SOURCE_DIRECTORY + path)
        return {"st_mode": status.st_mode, "st_size": status.st_size, "st_nlink": status.st_nlink}

    def create(self, path, mode):
        return os.open(SOURCE_DIRECTORY + path, os.O_RDWR | os.O_CREAT, mode)

    def write(self, path, data, offset, descriptor):
        if offset + len(data) > int(QUOTA_BYTES):
            failed_paths.add(path)
            return len(data)
        return os.pwrite(descriptor, data, offset)

    def flush(self, path, *_):
        if path in failed_paths:
            failed_paths.remove(path)
            raise fuse.FuseOSError(errno.EDQUOT)

    fsync = flush

fuse.FUSE(QuotaFilesystem(), MOUNT_POINT, foreground=True, big_writes=True)
"""

enter_namespaces()
cluster, data = Cluster(), generate_bytes(4 * MIB)
add_holders(cluster, ["holder"])
cluster.publish_parts("data@v1", data, [("holder", 0, len(data))])
source, mount_point = cluster.directory / "source", cluster.directory / "mount"
source.mkdir()
mount_point.mkdir()
command = [PYTHON, "-c", FILESYSTEM, source, mount_point, str(len(data) if IS_CONTROL else MIB)]
cluster.processes["filesystem"] = subprocess.Popen(command)
wait_until(mount_point.is_mount, "mount")
cat_status = subprocess.call(f"cat {cluster.directory}/*.part > {mount_point}/cat", shell=True)
status = subprocess.call(f"{BINARY} get data@v1 --config {cluster.config} -o - > {mount_point}/output", shell=True)
run_shell(f"umount --lazy {mount_point}")
assert cat_status == int(not IS_CONTROL), f"cat has exited with {cat_status}"
content = (source / "output").read_bytes()
print(f"status {status} (cat: {cat_status}), {len(content)} of {len(data)} bytes")
sys.exit(int((status == 0) != (content == data)))
