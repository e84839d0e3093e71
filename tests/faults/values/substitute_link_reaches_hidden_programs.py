"""Without a leader, the mount's substitute link reaches programs outside its PID namespace.

Trigger: the scheduler is down for 8 s. `readlink`, `stat --cached=always` and an open with `O_NOFOLLOW` look up new names.
Expected: each waits, and then gives its usual result. CONTROL=1 kills no scheduler.
"""

from harness.mount_outages import PID_NAMESPACE_PREFIX, find_exposed_links
from harness.script import run_reproduction

run_reproduction(lambda: find_exposed_links(PID_NAMESPACE_PREFIX))
