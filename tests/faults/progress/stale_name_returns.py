"""A node leaves its working address while its name has the stale address of its start again.

This is VARIANT=stale of `second_dns_outage_restores_private_address.py`.
"""

import os
import runpy
from pathlib import Path

os.environ["VARIANT"] = "stale"
runpy.run_path(str(Path(__file__).with_name("second_dns_outage_restores_private_address.py")))
