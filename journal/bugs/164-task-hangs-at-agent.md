# 164: a task hung if its agent's cache disk blocked, or the agent had two free descriptors

**Found by:** A model tester (`worker`).

**Symptom.** The task got statuses but no byte, and exited with 4 at its stall timeout.

**Cause.** After a read had timed out, the agent closed the cache's files on the thread for which the task was waiting, and `close` blocked too.
In the second case the task waited without a timeout for a connection that the agent could not accept.

**Fix.** Only the cache's writer thread closes files, also for a removed version. The disk gets no further block while a read that has timed out is running, so blocked reads cannot
use up the threads. A task leaves an agent that has not sent its buffers within 8 s, or whose evidence about the holders is 17 s old.

**Tests.** `progress/blocked_agent_cache_disk_hangs_task.py`, `progress/agent_at_descriptor_limit_hangs_task.py`.
