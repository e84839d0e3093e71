# The accept queue is shorter than the number of workers

**Problem.** Listeners asked for a backlog of 32,768, and Linux lowers that to `net.core.somaxconn`, 4,096 by default. No document said so.
The queue fills only while a process gets no CPU time, and a dropped SYN costs its client a retransmission.

**Fix.** Listeners ask for the maximum, so the kernel's setting is the only limit. `deploy/90-cep.conf` raises it, and the deployment guide says when.

**Not built.** Several `SO_REUSEPORT` sockets would multiply the queue without root. But a second process of the same user could then share
the port by mistake, and a longer queue does not make a starved process answer sooner. A warning at the start would appear on every default host.

**Test.** `scheduler/accept_queue_is_below_kernel_limit.py`.
