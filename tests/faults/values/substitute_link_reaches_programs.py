"""Without a leader, the mount does not report a regular file as a symbolic link.

Trigger: the scheduler is down for 8 s. `readlink`, `stat --cached=always` and an open with `O_NOFOLLOW` look up new names.
Expected: each waits, and then gives its usual result. CONTROL=1 kills no scheduler.
"""

from harness.mount_outages import find_exposed_links
from harness.script import run_reproduction

run_reproduction(lambda: find_exposed_links([]))
