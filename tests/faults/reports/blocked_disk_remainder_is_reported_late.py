"""A few bytes of a disk that blocks during a transfer of 1,000 files are reported late.

Runs `stall_before_block_delays_report.py` without a stall. CONTROL=1 uses 200 files of 500 kB.
"""

import os
import sys
from pathlib import Path

parameters = {} if os.environ.get("CONTROL") == "1" else {"FILE_COUNT": "1000", "FILE_BYTES": "200000"}
script = Path(__file__).with_name("stall_before_block_delays_report.py")
os.execve(sys.executable, [sys.executable, script], {**os.environ, **parameters, "CONTROL": "1"})
