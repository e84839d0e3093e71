"""Without a leader, the mount's substitute link reaches programs: a regular file is reported as a symbolic link.

Trigger: the scheduler is down for 8 s. `readlink`, `stat --cached=always` and an open with `O_NOFOLLOW` look up new names.
The mount may not trace its readers, as on Ubuntu without root. It then cannot see which call a lookup is for.
Expected: each waits, and then gives its usual result. CONTROL=1 kills no scheduler.
"""

from harness.mount_outages import UNTRACING_PREFIX, find_exposed_links
from harness.script import run_reproduction

run_reproduction(lambda: find_exposed_links(UNTRACING_PREFIX))
