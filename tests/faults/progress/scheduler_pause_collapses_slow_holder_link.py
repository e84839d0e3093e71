"""All schedulers pause while they limit the receivers of holders behind a slow link, and all workers then contact those.

Runs `slow_holder_link_delays_cache_removal.py`, and pauses the schedulers for 14 s after 15 s.
"""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("slow_holder_link_delays_cache_removal.py")
os.execve(sys.executable, [sys.executable, script], {"SCHEDULER_PAUSE_S": "14", **os.environ})
