"""Pings, handshakes and heartbeats fill the holders' shared uplink, so that almost no response passes.

Runs `slow_holder_link_delays_cache_removal.py` with a queue of 0.5 s. CONTROL=1 uses a fast link.
"""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("slow_holder_link_delays_cache_removal.py")
queue_bytes = "6000000" if os.environ.get("CONTROL") == "1" else "6000"
os.execve(sys.executable, [sys.executable, script], {**os.environ, "QUEUE_BYTES": queue_bytes})
