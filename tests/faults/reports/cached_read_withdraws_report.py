"""Bytes from the page cache of a blocked disk look like a recovery, and delay the report of the rest.

Runs `stall_before_block_delays_report.py` with 40 files of 3 MB. CONTROL=1 omits its stall.
"""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("stall_before_block_delays_report.py")
os.execve(sys.executable, [sys.executable, script], {**os.environ, "FILE_COUNT": "40", "FILE_BYTES": "3000000"})
