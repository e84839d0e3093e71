"""`--overwrite --allow-partial` fails on the output of another request.

Trigger: the holder of `a` is dead, and the old output is unreadable, of another form, or a subset of the new tree.
Expected: status 3, and an output with the available file `b`. CONTROL=1 deletes the old output first.
"""

import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness.downloads import publish_files, run_get, start_cluster
from harness.recorder import BINARY, generate_bytes
from harness.script import IS_CONTROL, exit_with_verdict

cluster, expected = start_cluster(2), generate_bytes(100_000, 2)
publish_files(cluster, "ocean@v1", {"a": generate_bytes(100_000, 1)}, is_sealed=False)
publish_files(cluster, "ocean@v1", {"b": expected, "c": generate_bytes(100_000, 3)}, "holder-1")
selection = cluster.directory / "selection.csv"
selection.write_text("a,0,100000\nb,0,100000\n")
old_selection = cluster.directory / "old.csv"
old_selection.write_text("b,0,100000\nc,0,100000\n")
CASES = {
    "subset_tree": (["a", "c"], ["a", "b", "c"]),
    "file_to_tree": (["c"], ["a", "b"]),
    "tree_to_file": (["b", "c"], ["--selection", selection]),
    "file_to_file": (["c"], ["--selection", selection]),
    "unreadable_file": (["--selection", old_selection], ["--selection", selection]),
}
for name, (arguments, _) in CASES.items():
    assert run_get(cluster, "ocean@v1", *arguments, "-o", cluster.directory / name)[0] == 0
cluster.kill_server("holder-0")


def is_replaced(name):
    output, prefix = cluster.directory / name, []
    if IS_CONTROL:
        shutil.rmtree(output) if output.is_dir() else output.unlink()
    elif name == "unreadable_file":
        prefix = ["strace", "-qq", "-f", "-o/dev/null", "-P", output, "-etrace=read,pread64", "-einject=read,pread64:error=EIO"]
    arguments = ["get", "ocean@v1", *CASES[name][1], "-o", output, "--overwrite", "--allow-partial"]
    result = subprocess.run([*prefix, BINARY, "--config", cluster.config, *arguments], capture_output=True, text=True)
    print(name, result.returncode, result.stderr.strip()[-300:])
    path = output / "b" if output.is_dir() else output
    return result.returncode == 3 and path.exists() and path.read_bytes() == expected


with ThreadPoolExecutor(len(CASES)) as executor:
    failures = [name for name, result in zip(CASES, executor.map(is_replaced, CASES), strict=True) if not result]
exit_with_verdict(bool(failures), f"not replaced: {failures}")
