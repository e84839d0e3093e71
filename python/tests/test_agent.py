"""Python clients behind the agent that they start."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from local_cluster import LocalCluster

import cep


def test_clients_share_the_cache_of_an_agent_that_they_start(
    own_cluster: LocalCluster, content: bytes, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    url = f"cep://{own_cluster.publish_files({'a': content})}/a"
    monkeypatch.setenv("CEP_CONFIG", str(own_cluster.config))
    monkeypatch.setenv("CEP_AGENT", "start")
    monkeypatch.setenv("CEP_AGENT_IDLE_TIMEOUT", "1s")
    first = cep.Client()
    first.download(url, tmp_path / "first")

    own_cluster.send_signal("node-0", signal.SIGKILL)

    assert cep.CepFileSystem(skip_instance_cache=True).cat_file(url, 5, 5000) == content[5:5000]
    cep.Client().download(url, tmp_path / "second")
    assert (tmp_path / "first").read_bytes() == (tmp_path / "second").read_bytes() == content


def test_started_agent_is_no_child_of_its_client(own_cluster: LocalCluster, content: bytes) -> None:
    url = f"cep://{own_cluster.publish_files({'a': content})}/a"
    program = f"""
import contextlib, os, cep
filesystem = cep.CepFileSystem()
filesystem.cat_file({url!r}, 0, 10)
with contextlib.suppress(ChildProcessError):
    while True:
        os.wait()
"""
    variables = {
        "CEP_CONFIG": str(own_cluster.config),
        "CEP_AGENT": "start",
        "CEP_AGENT_IDLE_TIMEOUT": "1s",
    }
    # The client's connection keeps the agent from being idle, so a child would never end.
    subprocess.run(
        [sys.executable, "-c", program], env=os.environ | variables, check=True, timeout=100
    )
