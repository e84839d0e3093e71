"""A gateway that lacks a descriptor for its check of the client's user answers 403, which GDAL takes for an absent file.

Trigger: the gateway's limit of descriptors is lowered after it has accepted two connections, and restored 3 s later.
Expected: GDAL's request waits, the other one gets 503, and both connections then get the file. CONTROL=1 keeps the limit.
"""

import http.client
import os
import resource
import time
import urllib.parse

from harness.file_tree import start_server, write_files
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def read_response(connection):
    response = connection.getresponse()
    return response.status, response.read()


def find_violations():
    with start_cluster() as cluster, start_server(cluster.config, "gateway") as server:
        version = cluster.create_version(write_files(cluster, {"a": b"data"}))
        url = urllib.parse.urlsplit(f"{server.info['url']}/{version}/a")
        gdal, other = (http.client.HTTPConnection(url.netloc, timeout=60) for _ in range(2))
        for connection in (gdal, other):
            connection.request("GET", "/")
            assert read_response(connection)[0] == 403
        limits = resource.prlimit(server.process.pid, resource.RLIMIT_NOFILE)
        if not IS_CONTROL:
            assert len(os.listdir(f"/proc/{server.process.pid}/fd")) > 3
            resource.prlimit(server.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        gdal.request("GET", url.path, headers={"User-Agent": "GDAL/3.9.0"})
        other.request("GET", url.path)
        if (response := read_response(other))[0] != (200 if IS_CONTROL else 503):
            yield f"without a descriptor, the response is {response}"
        time.sleep(3)
        resource.prlimit(server.process.pid, resource.RLIMIT_NOFILE, limits)
        other.request("GET", url.path)
        for name, connection in (("GDAL", gdal), ("the other client", other)):
            if (response := read_response(connection)) != (200, b"data"):
                yield f"{name} then gets {response}"


run_reproduction(find_violations)
