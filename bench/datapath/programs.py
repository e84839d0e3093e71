"""The programs that are compared: a local cep cluster, nginx with curl, and tar over a socket."""

from __future__ import annotations

import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from measure import Command, Sample, measure_time, run_command

# Debian installs nginx outside the PATH of ordinary users.
NGINX = shutil.which("nginx") or "/usr/sbin/nginx"
LOOPBACK = "127.0.0.1"
NODE_COUNT = 4
START_TIMEOUT_S = 10
NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; error_log stderr;
events {{}}
http {{
    access_log off;
    client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .;
    uwsgi_temp_path .; scgi_temp_path .;
    server {{
        listen {host}:{port} ssl; root "{root}";
        ssl_certificate certificate.pem; ssl_certificate_key key.pem; ssl_protocols TLSv1.3;
    }}
}}
"""


@dataclass(frozen=True)
class Cluster:
    binary: Path
    directory: Path

    def build_command(self, *arguments: str | Path) -> Command:
        return [self.binary, "--config", self.directory / "cluster.toml", *arguments]

    def publish_version(self, version: str, path: Path, holder_count: int) -> None:
        """Publish a replica of `path` on each of `holder_count` nodes, and seal it."""
        for index in range(holder_count):
            node_directory = self.directory / f"node-{index}"
            run_command(self.build_command("publish", version, path, "--node", node_directory))
        run_command(self.build_command("seal", version))


@dataclass(frozen=True)
class WebServer:
    port: int
    certificate: Path

    def build_download_command(self, name: str, output: Path) -> Command:
        """Return a curl command that uses the same cipher as cep."""
        return [
            *("curl", "--silent", "--show-error", "--fail", "--noproxy", "*"),
            *("--cacert", self.certificate, "--tls13-ciphers", "TLS_AES_128_GCM_SHA256"),
            *("--output", output, f"https://{LOOPBACK}:{self.port}/{name}"),
        ]


@contextmanager
def start_cluster(binary: Path, directory: Path) -> Iterator[Cluster]:
    try:
        run_command([binary, "cluster", "up", directory, "--nodes", str(NODE_COUNT)])
        yield Cluster(binary, directory)
    finally:
        run_command([binary, "cluster", "down", directory])


@contextmanager
def start_nginx(root: Path, directory: Path) -> Iterator[WebServer]:
    directory.mkdir()
    with socket.create_server((LOOPBACK, 0)) as listener:
        server = WebServer(listener.getsockname()[1], directory / "certificate.pem")
    run_command(
        [
            *("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=bench"),
            *("-addext", f"subjectAltName=IP:{LOOPBACK}"),
            *("-keyout", directory / "key.pem", "-out", server.certificate),
        ]
    )
    config = NGINX_CONFIG.format(host=LOOPBACK, port=server.port, root=root)
    (directory / "nginx.conf").write_text(config)
    command: Command = [NGINX, "-e", "stderr", "-p", directory, "-c", "nginx.conf"]
    with subprocess.Popen(command) as process:
        try:
            _wait_until_listening(server.port)
            yield server
        finally:
            process.terminate()


def time_tar(source: Path, output: Path) -> Sample:
    """Copy the directory `source` through a loopback TCP connection, and sync its filesystem."""
    output.mkdir()
    with (
        socket.create_server((LOOPBACK, 0)) as listener,
        socket.create_connection(listener.getsockname()) as sending,
        listener.accept()[0] as receiving,
    ):
        with measure_time() as sample:
            sender = subprocess.Popen(["tar", "-C", source, "-c", "."], stdout=sending.fileno())
            sending.close()
            subprocess.run(["tar", "-C", output, "-xB"], stdin=receiving.fileno(), check=True)
            run_command(["sync", "--file-system", output])
        sender.wait()
    return sample


def _wait_until_listening(port: int) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while True:
        try:
            socket.create_connection((LOOPBACK, port)).close()
            return
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)
