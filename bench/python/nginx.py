"""nginx without TLS, as the baseline."""

import os
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

LOOPBACK = "127.0.0.1"
NGINX_CONFIG = """
daemon off; worker_processes 4; pid nginx.pid; error_log /dev/null; {user}
events {{}}
http {{
    access_log off; sendfile on; keepalive_requests 1000000;
    client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .;
    uwsgi_temp_path .; scgi_temp_path .;
    server {{ listen {host}:{port}; root "{root}"; }}
}}
"""


@contextmanager
def start_nginx(root: Path, directory: Path) -> Iterator[str]:
    """Serves `root`, and yields its URL."""
    directory.mkdir()
    with socket.create_server((LOOPBACK, 0)) as listener:
        port = listener.getsockname()[1]
    user = "user root;" if os.geteuid() == 0 else ""
    config = NGINX_CONFIG.format(host=LOOPBACK, port=port, root=root, user=user)
    (directory / "nginx.conf").write_text(config)
    command = ["nginx", "-e", "stderr", "-p", str(directory), "-c", "nginx.conf"]
    with subprocess.Popen(command) as process:
        try:
            # nginx writes this file after it has opened its socket.
            while not (directory / "nginx.pid").exists():
                if process.poll() is not None:
                    raise RuntimeError(f"nginx exited with status {process.returncode}")
                time.sleep(0.01)
            yield f"http://{LOOPBACK}:{port}"
        finally:
            process.terminate()
