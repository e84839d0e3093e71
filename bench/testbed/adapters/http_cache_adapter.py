"""An nginx slice cache on each shared host, in front of the holders of the adapter `http`.

Option: `slice_bytes`. The slice module serves one range per request, so a client requests the span
of nearby runs from its own host, and discards the gaps.
"""

from __future__ import annotations

from http_adapter import NGINX_HEADER, PORT, HttpAdapter, Request, build_nginx_command
from placement import Batch, Replicas

from interface import Command
from workload import SharedHost

CACHE_CONFIGURATION = """
    proxy_cache_path cache keys_zone=slices:8m use_temp_path=off inactive=1h;
    {upstreams}
    server {{
        listen {port} backlog=4096;
        location ~ ^/(group-\\d+)$ {{
            slice {slice_bytes};
            proxy_cache slices;
            proxy_cache_key $uri$slice_range;
            proxy_cache_valid 206 1h;
            proxy_cache_lock on;
            proxy_cache_lock_age 60s;
            proxy_cache_lock_timeout 60s;
            proxy_buffers 16 64k;
            proxy_http_version 1.1;
            proxy_set_header Connection "";
            proxy_set_header Range $slice_range;
            proxy_pass http://$1/dataset.bin;
        }}
    }}
}}
"""


class HttpCacheAdapter(HttpAdapter):
    default_options = HttpAdapter.default_options | {"slice_bytes": 1 << 18, "timeout_s": 120}

    def set_up(self) -> None:
        super().set_up()
        context = self.context
        if any(worker.host is None for worker in context.workload.workers):
            raise ValueError("the adapter http_cache needs a shared host for every worker")
        upstreams = []
        for replicas, name in self.placement.group_names.items():
            servers = "".join(f"server {context.network.get_address(x)}:{PORT}; " for x in replicas)
            upstreams.append(f"upstream {name} {{ random two least_conn; {servers}keepalive 8; }}")
        configuration = NGINX_HEADER + CACHE_CONFIGURATION.format(
            upstreams="\n".join(upstreams), port=PORT, slice_bytes=self.options["slice_bytes"]
        )
        for host in context.workload.hosts:
            (context.get_directory(host.id) / "nginx.conf").write_text(configuration)

    def build_requests(self, replicas: Replicas, batch: Batch) -> list[Request]:
        """A gap that is shorter than a slice adds no slice to a span."""
        spans = [[batch[0]]]
        for run in batch[1:]:
            if run[0] - spans[-1][-1][1] >= self.options["slice_bytes"]:
                spans.append([])
            spans[-1].append(run)
        return [(["127.0.0.1"], self.placement.group_names[replicas], span, True) for span in spans]

    def publish(self) -> None:
        super().publish()
        for host in self.context.workload.hosts:
            self.context.wait_for_listener(host.id, PORT)

    def get_shared_host_command(self, host: SharedHost) -> Command:
        return build_nginx_command(self.context.get_directory(host.id))
