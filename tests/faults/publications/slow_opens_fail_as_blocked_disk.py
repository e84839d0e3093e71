"""A publication of many files fails as a blocked disk.

Trigger: 3,000 files on a FUSE file system that needs 2 ms for each `open`, and `--disk-timeout 3s`. With the default
of 60 s, that is 30,000 files on such a server, or 200,000 at a latency of 5 ms. In the control, `open` is not delayed.
Expected: status 0.
Failure: status 1, "has been blocked". The threads of `run_in_parallel` do not share the operation's clock.
"""

import stat
import threading
import time

import fuse
from harness.recorder import wait_until
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster
from harness.upgrades import run_logged

FILE_COUNT = 3000


class SlowFilesystem(fuse.Operations):
    def getattr(self, path, handle=None):
        mode = stat.S_IFDIR | 0o755 if path == "/" else stat.S_IFREG | 0o644
        return {"st_mode": mode, "st_size": 1, "st_nlink": 1}

    def readdir(self, path, handle):
        return [str(index) for index in range(FILE_COUNT)]

    def open(self, path, flags):
        time.sleep(0 if IS_CONTROL else 0.002)
        return 0

    def read(self, path, length, offset, handle):
        return b"x"[offset:]


cluster = start_cluster()
cluster.add_holder("holder", "--disk-timeout", "3s")
source = cluster.directory / "store.zarr"
source.mkdir()
options = {"foreground": True, "nothreads": True}
threading.Thread(target=fuse.FUSE, args=(SlowFilesystem(), str(source)), kwargs=options, daemon=True).start()
wait_until((source / "0").exists, "mount")
result = run_logged(cluster, "publish", "ocean@v1", source, "--node", cluster.directory / "holder")
exit_with_verdict(result.returncode != 0, f"publish status {result.returncode}")
