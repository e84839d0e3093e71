"""Five changed bytes on a slow disk end the requests for its intact files with status 3.

Runs `slow_files_end_as_unavailable.py` without a stall. CONTROL=1 changes no byte.
"""

import os
import sys
from pathlib import Path

parameters = {"DAMAGE": str(int(os.environ.get("CONTROL") != "1")), "CONTROL": "0", "DELAY_S": "0"}
environment = {"SEEK_S": "0.3", "WORKER_COUNT": "12", **os.environ, **parameters}
os.execve(sys.executable, [sys.executable, Path(__file__).with_name("slow_files_end_as_unavailable.py")], environment)
