"""All schedulers pause for two minutes while they limit the receivers of holders behind a slow link.

Runs `slow_holder_link_delays_cache_removal.py`, and pauses the schedulers for 120 s after 15 s. The pings and handshakes
of the queued workers then made a queue of four minutes.
"""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("slow_holder_link_delays_cache_removal.py")
os.execve(sys.executable, [sys.executable, script], {"SCHEDULER_PAUSE_S": "120", **os.environ})
