# Workers with a blocked output disk stall healthy downloads (open)

**Found by** a tester, which is a model. 40 workers download one file to a file system that hangs. Other hosts then need 39 to over 200 s for its
32 MiB, in place of 14 s. No byte or report is wrong.

**Probable cause**, from the code and from pauses of 15 s. A relay's reads queue behind its blocked writes, while its probes and its session answer. Each
receiver finds that out for each relay only after `RELAY_DELIVERY_TIMEOUT`. The planner turns to the holder after consecutive failures, and any healthy
relay resets that count.

**Failed attempt.** A relay refused pulls as unready once no read had finished for 2 s. The downloads then took 36 to 89 s, and 1 of 3 runs still stalled,
against 3 of 3 before. That added a timer and did not remove the cause, so it was reverted.

**Untried.** The worker knows that its disk blocks (`slow_output`). It could withdraw its cells from the planner meanwhile.

**Test.** `blocked_outputs_stall_healthy_download.py`, which fails in most runs.
