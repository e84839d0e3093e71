"""Runs `rclone` against the S3 interface of a gateway."""

import os
import subprocess

from harness.file_tree import Server

# By default, rclone repeats a failure up to 30 times.
SINGLE_ATTEMPT_OPTIONS = ("--retries=1", "--low-level-retries=1")


def format_remote(server: Server) -> str:
    info = server.info
    keys = f"access_key_id={info['access_key_id']},secret_access_key={info['secret_access_key']}"
    return f":s3,provider=Other,{keys},endpoint='{info['s3_endpoint']}':cep"


def run_rclone(*arguments: str | os.PathLike[str]) -> subprocess.CompletedProcess[str]:
    environment = {"PATH": os.environ["PATH"], "AWS_EC2_METADATA_DISABLED": "true"}
    command = ["rclone", "--config", os.devnull, *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=100, env=environment)
