"""The seal includes files of publications that have been replaced.

Trigger: case `restored`: a second directory replaces the file `a` of a first one, and is published again
after `a` has been deleted from it. Case `link`: `latest`, a symbolic link to a directory, is published again
with the same command after it has been pointed to a directory without `a`.
Expected: "a file deleted from a directory leaves the version": neither version has `a`.
Failure: both are sealed with the first directory's obsolete `a`.
CONTROL=1 has no `a` in the first directory of `restored`, and a real directory in place of the link.
"""

import shutil
import sys

from harness.publishing import Cluster, enter_environment
from harness.script import IS_CONTROL

enter_environment()
cluster = Cluster()
cluster.add_holder("holder")
first, second, latest = (cluster.directory / name for name in ("first", "second", "latest"))
for name in ("first/b", "second/a", "second/c"):
    cluster.write_file(name, b"current")
if not IS_CONTROL:
    cluster.write_file("first/a", b"obsolete")
cluster.publish_path("restored@v1", first, "holder")
cluster.publish_path("restored@v1", second, "holder")
(second / "a").unlink()
cluster.publish_path("restored@v1", second, "holder")

cluster.write_file("first/a", b"obsolete")
for target in (first, second):
    if IS_CONTROL:
        shutil.rmtree(latest, ignore_errors=True)
        shutil.copytree(target, latest)
    else:
        latest.unlink(missing_ok=True)
        latest.symlink_to(target)
    cluster.publish_path("link@v1", latest, "holder")

is_failed = False
for version, expected_names in (("restored@v1", {"b", "c"}), ("link@v1", {"c"})):
    cluster.run_command("seal", version)
    names = {name for name in "abc" if cluster.run_logged("get", version, name, "-o", "-")[0] == 0}
    is_failed |= names != expected_names
sys.exit(1 if is_failed else 0)
