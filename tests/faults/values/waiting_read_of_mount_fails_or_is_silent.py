"""By default, a read of lost bytes waits, whatever its call, and the mount reports it.

Trigger: the only holder of the second part of a file is down for 50 s. Each kind of call reads the whole file under a timer with a
handler, and gets a SIGTERM that it handles. The mounts are an ordinary one, one with `--page-cache`, one that may not trace its
readers, and one that cannot see them. Earlier readers get fatal signals. 300 threads wait for other files.
Expected: each call returns all bytes after the outage, and is reported every 30 s until then. A fatal signal ends its reader.
A healthy file stays readable, and `cep status` shows the loss.
CONTROL=1 kills no holder.
"""

import contextlib
import json
import signal
import subprocess
import sys
import time
import zlib

from harness.file_tree import MIB, create_content, publish_halves, write_files
from harness.local_cluster import start_cluster
from harness.mount_outages import PID_NAMESPACE_PREFIX, UNTRACING_PREFIX, start_observed_mount, stop_server
from harness.script import IS_CONTROL, run_reproduction

CONTENT = create_content(4 * MIB)
SMALL_FILES = {f"{index}": create_content(10_000, index) for index in range(300)}
KILL_DEADLINE_S = 10
# ctypes repeats no call after `EINTR`.
READER = """
import ctypes, mmap, os, signal, sys, zlib
descriptor, method, length = os.open(sys.argv[1], os.O_RDONLY), sys.argv[2], 4 << 20
libc, buffer = ctypes.CDLL(None), ctypes.create_string_buffer(length)
libc.prctl(4, 0)  # PR_SET_DUMPABLE
for number in (signal.SIGALRM, signal.SIGTERM):
    signal.signal(number, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, float(sys.argv[3]), 0.1)
print(flush=True)
if method == "read":
    libc.read(descriptor, buffer, length)
elif method == "readv":
    libc.readv(descriptor, (ctypes.c_size_t * 2)(ctypes.addressof(buffer), length), 1)
elif method == "small reads":
    for offset in range(0, length, 1 << 16):
        libc.read(descriptor, ctypes.byref(buffer, offset), 1 << 16)
else:
    buffer.raw = mmap.mmap(descriptor, 0, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ)[:]
signal.setitimer(signal.ITIMER_REAL, 0)
print(zlib.crc32(buffer))
"""
THREADED_READER = """
import concurrent.futures, pathlib, sys, zlib
with concurrent.futures.ThreadPoolExecutor(300) as pool:
    print(zlib.crc32(b"".join(pool.map(lambda index: pathlib.Path(sys.argv[1], str(index)).read_bytes(), range(300)))))
"""
METHODS = ["read", "readv", "small reads", "mmap"]
# The options, and the prefix of the command.
MOUNTS = {
    "ordinary": ([], []),
    "page cache": (["--page-cache"], []),
    "untracing": ([], UNTRACING_PREFIX),
    "hidden": ([], PID_NAMESPACE_PREFIX),
}


def start_reader(stack, mount, method, has_timer=True):
    command = [sys.executable, "-c", READER, mount.path / "a@1/a", method, str(0.1 * has_timer)]
    reader = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    stack.callback(reader.kill)
    assert reader.stdout.readline() == "\n", "the reader has not opened the file"
    return reader


def find_unkillable_readers(stack, mounts, number):
    # While a thread waits for another one's page, the kernel queues all signals but SIGKILL behind a handled one.
    has_timer = number == signal.SIGKILL
    readers = {(name, method): start_reader(stack, mounts[name], method, has_timer) for name in mounts for method in METHODS}
    time.sleep(2)
    for reader in readers.values():
        reader.send_signal(number)
    deadline_s = time.monotonic() + KILL_DEADLINE_S
    for case, reader in readers.items():
        with contextlib.suppress(subprocess.TimeoutExpired):
            reader.wait(max(0, deadline_s - time.monotonic()))
        if reader.returncode != (0 if IS_CONTROL else -number):
            yield f"{case}: the exit status after {number.name} is {reader.returncode}"


def find_violations():
    with start_cluster(node_count=2) as cluster, contextlib.ExitStack() as stack:
        publish_halves(cluster, "a@1", "a", CONTENT, 2 * MIB)
        small_version = cluster.create_version(write_files(cluster, SMALL_FILES), (1,))
        healthy_version = cluster.create_version(write_files(cluster, {"b": CONTENT}))
        mounts = {
            name: stack.enter_context(start_observed_mount(cluster, *options, prefix=prefix))
            for name, (options, prefix) in MOUNTS.items()
        }
        with stop_server(cluster, "node-1") as outage:
            for number in (signal.SIGKILL, signal.SIGHUP):
                yield from find_unkillable_readers(stack, mounts, number)
            readers = {(name, method): start_reader(stack, mounts[name], method) for name in mounts for method in METHODS}
            outage.start_s = time.monotonic()
            command = [sys.executable, "-c", THREADED_READER, mounts["ordinary"].path / small_version]
            threaded_reader = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
            time.sleep(2)
            for reader in readers.values():
                reader.terminate()
            time.sleep(max(0, outage.start_s + 25 - time.monotonic()))
            for name, mount in mounts.items():
                if (mount.path / healthy_version / "b").read_bytes() != CONTENT:
                    yield f"{name}: the healthy file has other bytes"
            versions = json.loads(cluster.run_command("status", "--json").stdout)["versions"]
            if not IS_CONTROL and 2 * MIB not in [version["unavailable_bytes"] for version in versions]:
                yield f"the status has the versions {versions}"
            for case, reader in readers.items():
                if (output := reader.communicate(timeout=120)[0].strip()) != str(zlib.crc32(CONTENT)):
                    yield f"{case}: the output is {output!r}, and the exit status {reader.returncode}"
        if threaded_reader.communicate(timeout=120)[0].strip() != str(zlib.crc32(b"".join(SMALL_FILES.values()))):
            yield "the threads have read other bytes"
        for mount in mounts.values():
            yield from mount.find_silences(outage, "bytes [", "a@1", "node-1")
        for method in METHODS[:-1]:
            yield from mounts["ordinary"].find_silences(outage, f"process {readers['ordinary', method].pid} ")


run_reproduction(find_violations)
