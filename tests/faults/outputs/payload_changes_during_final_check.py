"""A slow final check of the payload misses a write, counts as a stall, or delays SIGTERM.

Trigger: another program opens the payload for writing, so the worker must hash it again. strace delays each read, so
that this takes twice the stall timeout. Meanwhile, a byte that has been hashed changes, or the worker gets SIGTERM.
CONTROL=1 only delays the reads.
Expected: status 0 with the right bytes after the write; status 4 with all bytes durable after SIGTERM.
"""

import os
import signal
from pathlib import Path

from harness.downloads import publish_files, start_cluster
from harness.recorder import MIB, generate_bytes, wait_for_runs, wait_until
from harness.script import IS_CONTROL, exit_with_verdict

cluster = start_cluster()
expected = generate_bytes(64 * MIB)
publish_files(cluster, "ocean@v1", {"a": expected})


def start_slow_check(name):
    """Return a run that has hashed its first blocks again, and its payload."""
    payload, trace = cluster.directory / f"{name}.cep/payload", cluster.directory / f"{name}.trace"
    prefix = ["strace", "-f", "--seccomp-bpf", "-o", trace, "-P", payload, "--trace=pread64"]
    prefix += ["--inject=pread64:delay_enter=160ms:when=1..64"]
    trace.touch()
    run = cluster.start_get("ocean@v1", name, expected, "--stall-timeout=5s", "--download-limit=100MB", prefix=prefix)
    # The journal is created after the write monitor has started.
    wait_until(payload.with_name("journal").exists, "journal")
    payload.open("r+b").close()
    wait_until(lambda: run.ended_at or read_payload(payload) == expected, "payload")
    read_count = trace.read_text().count("pread64(")
    wait_until(lambda: run.ended_at or trace.read_text().count("pread64(") >= read_count + 8, "final check")
    if run.ended_at:
        exit_with_verdict(True, f"the payload was not hashed again: {run.get_summary()}")
    return run, payload


def read_payload(payload):
    try:
        return payload.read_bytes()
    except FileNotFoundError:
        return None


modified, payload = start_slow_check("modified")
if not IS_CONTROL:
    with open(payload, "r+b") as file:
        file.write(bytes([expected[0] ^ 1]))
wait_for_runs([modified], 120)
is_repaired = modified.process.wait(20) == 0 and modified.verify_output()

terminated, _ = start_slow_check("terminated")
if not IS_CONTROL:
    tracer_id = terminated.process.pid
    os.kill(int(Path(f"/proc/{tracer_id}/task/{tracer_id}/children").read_text()), signal.SIGTERM)
wait_for_runs([terminated], 120)
is_saved = terminated.process.wait(20) == (0 if IS_CONTROL else 4)
is_saved &= terminated.get_summary()["durable_bytes"] == len(expected)
exit_with_verdict(not (is_repaired and is_saved), f"{modified.get_summary()}; {terminated.get_summary()}")
