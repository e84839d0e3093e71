"""The mount and the gateway stop serving cached bytes within 10 s of a removal or a revocation.

Trigger: `cep rm` of a version that has been read, then the same publication again, then `cep credential revoke`.
Expected: 10 s after the removal and the revocation, every access gives EIO or 503, also of absent paths and in processes that
never saw the version, and mapped pages are gone. In between, the files that were open are readable again.
Failure: bytes, attributes, ENOENT or 404.
CONTROL=1 removes and revokes nothing.
"""

import contextlib
import errno
import mmap
import os
import signal
import time

from harness.file_tree import create_content, fetch_url, measure_call, start_gateway, start_mount, write_files
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

CONTENT = create_content(300_000)


class MountReader:
    def __init__(self, stack, directory):
        self.directory = directory
        self.file = stack.enter_context(open(directory / "d/a", "rb", buffering=0))  # noqa: SIM115
        self.mapping = stack.enter_context(mmap.mmap(self.file.fileno(), 0, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ))

    def is_mapping_readable(self):
        if (process_id := os.fork()) == 0:
            os._exit(self.mapping[:] != CONTENT)
        status = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
        assert status in (0, -signal.SIGBUS), status
        return status == 0

    def find_violations(self, is_valid):
        accesses = {
            "open file": (lambda: os.pread(self.file.fileno(), len(CONTENT), 0), CONTENT),
            "path": ((self.directory / "d/a").read_bytes, CONTENT),
            "stat": (lambda: (self.directory / "d/a").stat().st_size, len(CONTENT)),
            "listing": (lambda: os.listdir(self.directory / "d"), ["a"]),
            "absent path": ((self.directory / "d/b").stat, errno.ENOENT),
        }
        if self.is_mapping_readable() != is_valid:
            yield f"the mapping is {'not ' * is_valid}readable"
        for name, (access, valid_result) in accesses.items():
            result = measure_call(access)[0]
            if getattr(result, "errno", result) != (valid_result if is_valid else errno.EIO):
                yield f"{name}: {result!r:.80}"


def find_gateway_violations(url, is_valid):
    for path, valid_status in [("d/a", 200), ("d/b", 404), ("d/", 200)]:
        if (status := fetch_url(f"{url}/{path}")[0]) != (valid_status if is_valid else 503):
            yield f"status {status} for {path}"


def find_violations():
    with start_cluster() as cluster, contextlib.ExitStack() as stack:
        source, config = write_files(cluster, {"d/a": CONTENT}), cluster.directory / "alice.toml"
        version, authority = cluster.create_version(source), ["--config", cluster.cluster_directory / "scheduler.toml"]
        cluster.run_command("credential", "issue", "--name", "alice", "--role", "reader", "--output", config, *authority)
        mountpoints = [stack.enter_context(start_mount(cluster, *options, config=config)) for options in ([], ["--page-cache"])]
        readers = [MountReader(stack, mountpoint / version) for mountpoint in mountpoints]
        url = f"{stack.enter_context(start_gateway(cluster, config=config))}/{version}"

        def check_stage(stage, is_valid):
            violations = [violation for reader in readers for violation in reader.find_violations(is_valid)]
            return [f"{stage}: {violation}" for violation in (*violations, *find_gateway_violations(url, is_valid))]

        assert not (violations := check_stage("start", True)), violations
        if IS_CONTROL:
            return
        cluster.run_command("rm", version)
        deadline = time.monotonic() + 9.5
        # Accesses renew the kernel's caches, which must not prolong them.
        while time.monotonic() < deadline and (violations := check_stage("removed", False)):
            time.sleep(0.2)
        yield from violations
        with start_mount(cluster) as new_mountpoint, start_gateway(cluster) as new_url:
            yield from find_gateway_violations(f"{new_url}/{version}", False)
            if (error := measure_call((new_mountpoint / version / "d/a").stat)[0]).errno != errno.EIO:
                yield f"a new mount: {error!r}"

        cluster.publish_path(version, source, 0)
        yield from check_stage("published again", False)
        cluster.run_command("seal", version)
        time.sleep(2)
        yield from check_stage("sealed again", True)

        cluster.run_command("credential", "revoke", "alice", *authority)
        time.sleep(10)
        yield from check_stage("revoked", False)


run_reproduction(find_violations)
