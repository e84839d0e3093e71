"""The finish time is too short if one node or one worker is slower than the others with which it competes.

These are the variants `slow` and `uneven` of `status_rates_are_wrong.py`.
"""

import os
import runpy
from pathlib import Path

os.environ["VARIANT"] = "slow uneven"
runpy.run_path(str(Path(__file__).with_name("status_rates_are_wrong.py")))
