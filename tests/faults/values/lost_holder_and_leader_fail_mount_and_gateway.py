"""Runs `lost_holder_fails_mount_and_gateway.py` without a leader."""

import os
import runpy

os.environ["LEADER"] = "0"
runpy.run_module("lost_holder_fails_mount_and_gateway")
