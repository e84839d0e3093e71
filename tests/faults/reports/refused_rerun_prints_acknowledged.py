"""A rerun that the leader refuses prints `acknowledged`.

This is VARIANT=acknowledgement of `refused_rerun_never_confirms_loss.py`.
"""

import os
import runpy
from pathlib import Path

os.environ["VARIANT"] = "acknowledgement"
runpy.run_path(str(Path(__file__).with_name("refused_rerun_never_confirms_loss.py")))
