"""XRootD on every holder, an XCache on each shared host, and vector reads.

Options: `block_bytes` and `prefetch_count` of the cache, and `request_bytes` of one vector read.
The bytes of each set of holders are one file name. For each name, a host uses one random holder,
as if a redirector had chosen it when the cache opened that file.
"""

from __future__ import annotations

import json
import random
import shutil
from pathlib import Path

from placement import Placement

from interface import Adapter, Command, Output, wait_until
from workload import Holder, SharedHost, Worker

PORT = 1094
DEFAULT_OPTIONS = {"block_bytes": 1 << 15, "prefetch_count": 0, "request_bytes": 1 << 20}
MAX_RANGES_PER_REQUEST = 1024
SERVER_USER = "nobody"
"""XRootD refuses to run as root."""
SERVER_CONFIGURATION = """
xrd.port {port}
xrd.network nodnr
all.adminpath {directory}
all.pidpath {directory}
oss.localroot {directory}/data
"""
CACHE_CONFIGURATION = """
all.export /root:/
all.export /
ofs.osslib libXrdPss.so
pss.cachelib libXrdPfc.so
pss.origin =
pfc.blocksize {block_bytes}
pfc.prefetch {prefetch_count}
pfc.ram 1g
pfc.diskusage 0.98 0.99
pfc.cschk off
"""


class XrootdAdapter(Adapter):
    uses_start_signal = True

    def set_up(self) -> None:
        context, workload = self.context, self.context.workload
        options, placement = context.parse_integer_options(DEFAULT_OPTIONS), Placement(workload)
        context.run_directory.chmod(0o755)
        for holder in workload.holders:
            self._write_configuration(holder.id, "all.export / r/o\n")
            for replicas, name in placement.group_names.items():
                if holder.id in replicas:
                    path = context.get_directory(holder.id) / "data" / name
                    path.hardlink_to(context.get_data_path(holder))
        for host in workload.hosts:
            self._write_configuration(host.id, CACHE_CONFIGURATION.format(**options))
        for worker in workload.workers:
            requests = []
            limits = options["request_bytes"], MAX_RANGES_PER_REQUEST
            for replicas, batch in placement.plan_requests(worker, *limits):
                name = placement.group_names[replicas]
                holder_id = random.Random(f"{worker.host or worker.id} {name}").choice(replicas)
                url = self._format_url(holder_id) + name
                requests.append(
                    (f"{self._format_url(worker.host)}{url}" if worker.host else url, batch)
                )
            (context.get_directory(worker.id) / "plan.json").write_text(json.dumps(requests))

    def _format_url(self, host: str) -> str:
        return f"root://{self.context.network.get_address(host)}:{PORT}//"

    def _write_configuration(self, host: str, directives: str) -> None:
        directory = self.context.get_directory(host)
        # The cache walks its root, and would follow a link in the directory `adminpath` to /proc.
        (directory / "data").mkdir()
        for path in (directory, directory / "data"):
            shutil.chown(path, SERVER_USER)
        text = SERVER_CONFIGURATION.format(port=PORT, directory=directory) + directives
        (directory / "xrootd.cfg").write_text(text)

    def _build_server_command(self, host: str) -> Command:
        path = self.context.get_directory(host) / "xrootd.cfg"
        return ["xrootd", "-I", "v4", "-R", SERVER_USER, "-c", path]

    def publish(self) -> None:
        workload = self.context.workload
        for host in (*(x.id for x in workload.holders), *(x.id for x in workload.hosts)):
            self.context.wait_for_listener(host, PORT)
        for worker in workload.workers:
            path = self.context.get_directory(worker.id) / "ready"
            wait_until(path.exists, str(path))

    def get_holder_command(self, holder: Holder) -> Command:
        return self._build_server_command(holder.id)

    def get_shared_host_command(self, host: SharedHost) -> Command:
        return self._build_server_command(host.id)

    def get_worker_command(self, worker: Worker) -> Command:
        """Debian's package python3-xrootd is for Debian's interpreter."""
        variables = ("XRD_WORKERTHREADS=1", "XRD_NETWORKSTACK=IPv4", "XRD_CONNECTIONWINDOW=2")
        client_path = Path(__file__).with_name("xrootd_client.py")
        return ["env", *variables, "/usr/bin/python3", "-B", client_path]

    def get_worker_output(self, worker: Worker) -> Output:
        return Output(self.context.get_directory(worker.id) / "output.bin", "sparse")
