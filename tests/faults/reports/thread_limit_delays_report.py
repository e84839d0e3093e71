"""A node without a free thread cannot read a healthy file, which is reported only after more than 60 s.

Runs `thread_limit_spreads_blocked_disk.py`, and also expects its bytes or a report within 30 s.
"""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("thread_limit_spreads_blocked_disk.py")
os.execve(sys.executable, [sys.executable, script], {**os.environ, "CHECKS_DEADLINE": "1"})
