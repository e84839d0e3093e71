"""A mount or gateway that ends normally leaves the requests that it has delivered as `active`, with no progress.

Trigger: a program reads a file of 128 MB to its end, and the server then gets SIGTERM at once.
CONTROL=1 waits 5 s before the signal.
Expected: 10 s after the server has exited with 0, no request is active.
Failure: `cep status` lists disconnected workers and their bytes as missing, until the requests become `abandoned` after 10 minutes.
"""

import json
import os
import subprocess
import time
import urllib.request

from harness.file_tree import unmount
from harness.local_cluster import BINARY, start_cluster
from harness.script import IS_CONTROL, run_reproduction

FILE_BYTES, OUTCOME_TIMEOUT_S = 128_000_000, 10


def list_requests(cluster):
    return json.loads(cluster.run_command("requests", "--json").stdout)


def find_violations():
    os.environ["CEP_AGENT"] = "off"
    for subcommand in ("mount", "gateway"):
        with start_cluster() as cluster:
            source, mountpoint = cluster.directory / "thetao.bin", cluster.create_directory()
            content = os.urandom(FILE_BYTES)
            source.write_bytes(content)
            version = cluster.create_version(source)

            arguments = [mountpoint] if subcommand == "mount" else []
            server = subprocess.Popen([BINARY, subcommand, *arguments], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
            ready_line = json.loads(server.stdout.readline())
            if subcommand == "mount":
                received = subprocess.check_output(["cat", mountpoint / version / source.name])
            else:
                opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
                received = opener.open(f"{ready_line['url']}/{version}/{source.name}").read()
            time.sleep(5 if IS_CONTROL else 0)
            server.terminate()
            server.wait(30)
            unmount(mountpoint)
            assert server.returncode == 0, f"cep {subcommand} exited with {server.returncode}"
            assert received == content, f"cep {subcommand} delivered other bytes than {source.name} has"
            assert list_requests(cluster), f"cep {subcommand} made no scheduled request"

            time.sleep(OUTCOME_TIMEOUT_S)
            active_count = sum(request["state"] == "active" for request in list_requests(cluster))
            if active_count:
                yield f"{active_count} requests are active {OUTCOME_TIMEOUT_S} s after cep {subcommand} has exited with 0"


run_reproduction(find_violations)
