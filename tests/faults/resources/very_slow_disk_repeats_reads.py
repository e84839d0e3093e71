"""Like `blocked_file_floods_slow_disk.py`, but 16 queued reads take over 5 s, so healthy files count as blocked."""

import os
import runpy

os.environ.setdefault("READ_S", "0.6")
os.environ.setdefault("NEEDED_COUNT", "80")
runpy.run_module("blocked_file_floods_slow_disk")
