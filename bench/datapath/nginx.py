"""nginx on loopback, as the baseline of this benchmark and of that in bench/python."""

import os
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

# Debian installs nginx outside the PATH of ordinary users.
NGINX = shutil.which("nginx") or "/usr/sbin/nginx"
LOOPBACK = "127.0.0.1"
CERTIFICATE_FILE = "certificate.pem"
NGINX_CONFIG = """
daemon off; worker_processes 4; pid nginx.pid; error_log /dev/null; {user}
events {{}}
http {{
    access_log off; sendfile on; keepalive_requests 1000000;
    client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .;
    uwsgi_temp_path .; scgi_temp_path .;
    server {{ root "{root}"; {listen} }}
}}
"""


@contextmanager
def start_nginx(root: Path, directory: Path, *, has_tls: bool = False) -> Iterator[str]:
    """Serves `root`, and yields its URL. With TLS, `directory` gets the `CERTIFICATE_FILE`."""
    directory.mkdir()
    with socket.create_server((LOOPBACK, 0)) as listener:
        address = f"{LOOPBACK}:{listener.getsockname()[1]}"
    listen = f"listen {address};"
    if has_tls:
        _create_certificate(directory)
        listen = (
            f"listen {address} ssl; ssl_protocols TLSv1.3; "
            f"ssl_certificate {CERTIFICATE_FILE}; ssl_certificate_key key.pem;"
        )
    user = "user root;" if os.geteuid() == 0 else ""
    (directory / "nginx.conf").write_text(NGINX_CONFIG.format(root=root, user=user, listen=listen))
    command = [NGINX, "-e", "stderr", "-p", str(directory), "-c", "nginx.conf"]
    with subprocess.Popen(command) as process:
        try:
            # nginx writes this file after it has opened its socket.
            while not (directory / "nginx.pid").exists():
                if process.poll() is not None:
                    raise RuntimeError(f"nginx exited with status {process.returncode}")
                time.sleep(0.01)
            yield f"{'https' if has_tls else 'http'}://{address}"
        finally:
            process.terminate()


def _create_certificate(directory: Path) -> None:
    command = [
        *("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=bench"),
        *("-addext", f"subjectAltName=IP:{LOOPBACK}"),
        *("-keyout", "key.pem", "-out", CERTIFICATE_FILE),
    ]
    subprocess.run(command, cwd=directory, capture_output=True, check=True)
