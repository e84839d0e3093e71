"""The mount cannot know the length of a call, and the call returns short before a loss.

Trigger: the only holder of the second part of a file is killed. A `preadv` or `readv` starts before that part, and ends
within it. It has one aligned buffer, several unaligned ones, or 1,024 small ones. So does an `io_submit`. Others read the file in
calls of 1 MiB each.
Expected: the `preadv` and `readv` get SIGBUS, and the `io_submit` EIO. The others get the first part, and then EIO.
Failure: a call gets fewer bytes, or one of the others a signal. Those that poll for their completion hang.
CONTROL=1 kills nothing.
"""

import errno
import signal
import subprocess
import sys

from harness.file_tree import MIB, create_content, publish_halves, start_mount
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

# An anonymous mapping is aligned, so the kernel does not split a call of 1 MiB.
READER = """
import ctypes, mmap, os, struct, sys
descriptor, method, call_bytes, offset = os.open(sys.argv[1], os.O_RDONLY), sys.argv[2], int(sys.argv[3]), 0
buffers = [mmap.mmap(-1, call_bytes)]
if method == "unaligned preadv":
    buffers = [memoryview(mmap.mmap(-1, call_bytes))[4000 : 4000 + call_bytes // 16] for _ in range(16)]
if method.startswith("scattered"):
    buffers = [bytearray(call_bytes // 1024) for _ in range(1024)]

def read_with_io_submit():
    setup, submit, get_events = {"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}[os.uname().machine]
    syscall, context, event = ctypes.CDLL(None).syscall, ctypes.c_ulong(), (ctypes.c_int64 * 4)()
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffers[0]))
    request = ctypes.c_char_p(struct.pack("20xIQQq16x", descriptor, address, call_bytes, offset))
    one = ctypes.c_long(1)
    assert syscall(setup, one, ctypes.byref(context)) == 0
    assert syscall(submit, context, one, ctypes.byref(request)) == 1
    while syscall(get_events, context, ctypes.c_long(0), one, event, None) == 0:
        pass
    if event[2] < 0:
        raise OSError(-event[2], os.strerror(-event[2]))
    return event[2]

def read_next():
    if method == "io_submit":
        return read_with_io_submit()
    return os.readv(descriptor, buffers) if method.endswith(" readv") else os.preadv(descriptor, buffers, offset)

try:
    while byte_count := read_next():
        offset += byte_count
        print(byte_count, flush=True)
except OSError as error:
    sys.exit(error.errno)
"""
# The method, the bytes of a call, and after the loss the expected exit status and number of successful calls.
CALLS = [
    ("preadv", 4 * MIB, -signal.SIGBUS, 0),
    ("unaligned preadv", 4 * MIB, -signal.SIGBUS, 0),
    ("scattered preadv", 3 * MIB // 4, -signal.SIGBUS, 2),
    ("scattered readv", 3 * MIB // 4, -signal.SIGBUS, 2),
    ("io_submit", 4 * MIB, errno.EIO, 0),
    ("preadv", MIB, errno.EIO, 2),
    ("scattered readv", MIB, errno.EIO, 2),
    ("io_submit", MIB, errno.EIO, 2),
]


def find_violations():
    with start_cluster(node_count=2) as cluster, start_mount(cluster, "--wait-for-holders=0") as mountpoint:
        publish_halves(cluster, "a@1", "a", create_content(4 * MIB), 2 * MIB)
        if not IS_CONTROL:
            cluster.send_signal("node-1", signal.SIGKILL)
        command = ["prlimit", "--core=0", sys.executable, "-c", READER, mountpoint / "a@1/a"]
        readers = [
            subprocess.Popen([*command, method, str(call_bytes)], stdout=subprocess.PIPE, text=True)
            for method, call_bytes, *_ in CALLS
        ]
        for (method, call_bytes, status, call_count), reader in zip(CALLS, readers, strict=True):
            expected = (status, [call_bytes] * call_count)
            if IS_CONTROL:
                expected = (0, [min(call_bytes, 4 * MIB - offset) for offset in range(0, 4 * MIB, call_bytes)])
            lengths = [int(line) for line in reader.communicate(timeout=90)[0].split()]
            if (reader.returncode, lengths) != expected:
                yield f"{method} of {call_bytes} bytes has returned {lengths}, and the exit status is {reader.returncode}"


run_reproduction(find_violations)
