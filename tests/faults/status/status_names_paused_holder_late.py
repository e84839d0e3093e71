"""8 s after the only holder of a request has paused, `cep status` must say that it has no live source.

Runs the case `pause` of `status_rates_are_wrong.py`.
"""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("status_rates_are_wrong.py")
os.execve(sys.executable, [sys.executable, script], {"VARIANT": "pause", **os.environ})
