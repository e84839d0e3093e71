"""Like `interrupted_drain_exhausts_target.py`, but the source is down for longer than a copy waits."""

import os
import runpy

os.environ.setdefault("OUTAGE_S", "30")
runpy.run_module("interrupted_drain_exhausts_target")
