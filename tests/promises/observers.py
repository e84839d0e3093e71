"""Records what the catalog, the status and the metrics say, and when the machine stalls."""

import json
import os
import re
import time
import urllib.request

from deployment import METRICS_PORT, Deployment
from records import Catalog, Stall, Status

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
UNAVAILABLE_METRIC = re.compile(r'^cep_unavailable_bytes\{version="(.+)"\} (\d+)$', re.MULTILINE)
STALL_THRESHOLD_S = 1


def observe_catalog(deployment: Deployment) -> None:
    while not deployment.has_ended.wait(0.7):
        start_s = time.monotonic()
        commands = (["ls"], ["dataset", "ls"])
        results = [deployment.cluster.run_command(*x, "--json", check=False) for x in commands]
        if not any(result.returncode for result in results):
            versions, datasets = (json.loads(result.stdout) for result in results)
            catalog = Catalog(
                start_s,
                time.monotonic(),
                sealed_versions=[x["name"] for x in versions if x["state"] == "sealed"],
                latest_versions=[x["name"] for x in versions if x["is_latest"]],
                copy_counts={x["name"]: x["copies"] for x in datasets},
            )
            deployment.records.append_record(catalog)


def observe_status(deployment: Deployment) -> None:
    while not deployment.has_ended.wait(1):
        start_s = time.monotonic()
        versions = deployment.cluster.get_status().get("versions") or []
        counts = {
            x["name"]: x["unavailable_bytes"]
            for x in versions
            if x["unavailable_bytes"] is not None
        }
        deployment.records.append_record(Status("cep status", start_s, time.monotonic(), counts))
        for name in deployment.schedulers:
            start_s = time.monotonic()
            url = f"http://{deployment.hosts[name].address}:{METRICS_PORT}/metrics"
            try:
                with OPENER.open(url, timeout=1) as response:
                    samples = UNAVAILABLE_METRIC.findall(response.read().decode())
            except OSError:
                continue
            if samples:
                counts = {version: int(count) for version, count in samples}
                deployment.records.append_record(Status(name, start_s, time.monotonic(), counts))


def observe_stalls(deployment: Deployment) -> None:
    descriptor = os.open(deployment.directory / "stall-probe", os.O_WRONLY | os.O_CREAT)
    start_s = time.monotonic()
    while not deployment.has_ended.wait(0.25):
        os.pwrite(descriptor, b"x", 0)
        os.fsync(descriptor)
        end_s = time.monotonic()
        if end_s - start_s > 0.25 + STALL_THRESHOLD_S:
            deployment.records.append_record(Stall(start_s, end_s))
        start_s = end_s
