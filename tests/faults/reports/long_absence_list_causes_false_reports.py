"""`queued_workers_miss_deleted_file_without_leader.py` with a holder that also lacks 12,000 separate ranges of the version."""

import os
import runpy
from pathlib import Path

os.environ.setdefault("ABSENT_RUN_COUNT", "12000")
runpy.run_path(str(Path(__file__).with_name("queued_workers_miss_deleted_file_without_leader.py")))
