"""Concurrent reads of one Python client fail with "Too many open files" at a hard limit of 1,024.

This runs `concurrent_reads_exhaust_descriptors.py` under a limit that the client cannot raise.
"""

import resource
import runpy
from pathlib import Path

resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
runpy.run_path(str(Path(__file__).with_name("concurrent_reads_exhaust_descriptors.py")), run_name="__main__")
