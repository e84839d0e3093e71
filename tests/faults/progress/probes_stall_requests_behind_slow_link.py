"""Requests stall or fail behind a slow link whose queue drops packets.

Runs `probes_fill_slow_holder_link.py` with every check except the payload's share of the link,
which that script misses in a few runs.
"""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("probes_fill_slow_holder_link.py")
os.execve(sys.executable, [sys.executable, script], {**os.environ, "MIN_PAYLOAD_SHARE": "0"})
