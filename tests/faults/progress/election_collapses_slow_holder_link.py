"""The leader dies while it limits the receivers of holders behind a slow link, and all workers then contact them.

Runs `slow_holder_link_delays_cache_removal.py` with 20 kB/s and a queue of 2 s, and kills the leader after 15 s.
"""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("slow_holder_link_delays_cache_removal.py")
parameters = {"LINK_BYTES_PER_S": "20000", "QUEUE_BYTES": "40000", "LEADER_KILL_S": "15"}
os.execve(sys.executable, [sys.executable, script], {**parameters, **os.environ})
