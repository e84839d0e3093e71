"""A route with a saturated downlink recovers too late from an outage of 5 s, and its workers exit with 3.

Runs `short_route_outage_ends_requests.py` with the limit on the route's link. CONTROL=1 has no outage.
"""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("short_route_outage_ends_requests.py")
os.execve(sys.executable, [sys.executable, script], {**os.environ, "LINK": "route"})
