"""A sector whose reads fail slowly is reported late if the kernel repeats each read, and reads ahead.

Runs `slow_read_error_is_reported_late.py` with a page cache.
"""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("slow_read_error_is_reported_late.py")
os.execve(sys.executable, [sys.executable, script], {**os.environ, "PAGE_CACHE": "1"})
