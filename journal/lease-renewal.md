# A holder without a session asks its receivers to renew its lease

## Problem

A holder that delivers a byte to anyone must keep its lease. A worker stated that it had heard a holder only in its liveness
queries, and those start after 3 s, so that short reads cost the replicas nothing. `short_reads_do_not_renew_lease.py` cuts a holder off from the
schedulers and from one worker, while another host reads 1,000 bytes each second. That worker exited with 3.

## Options

Only the last one was built. The loads are estimates for 128,000 tasks and 400 holders.

| Option | Cost |
|---|---|
| Each request names the holders that it has heard when it ends | Misses direct reads, which have no request |
| Each process states its heard holders every 3 s | About 40,000 messages per second at each replica, also when nothing is wrong |
| A holder without a session flags every response | An election makes every worker query once for each of its holders |
| Such a holder flags one response per second, over all its connections | Nothing while it has a session. In an election, 400 messages per second, as many as the heartbeats |

The holder is the only party that knows of the fault without asking. With the last option, the worker of that script reports after 20.1 s and
exits with 4 at its stall timeout.

## Limits

- The flag goes to whichever receiver is served next. If that one reaches no replica either, another gets the next flag a second later.
- A flag that a paused worker reads late renews the lease of a holder that may have died meanwhile. That delays a confirmation by at most 20 s.
