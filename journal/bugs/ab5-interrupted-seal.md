# AB5 and AB6: Ctrl-C stopped neither `Client.seal` nor the hashing of `Client.publish`

**Found by.** The model tester `clients`. The version was sealed seconds after the `KeyboardInterrupt`, and the publisher went on reading 64 GiB.

**Cause.** The leader stopped a call only when its connection closed, which a library keeps open. Nothing told the hashing threads
that their future was dropped.

**Fix.** A dropped seal sends a message that aborts its call. A dropped publication sets a flag that its scan and each read check.

**Cost.** None. A seal whose commit is already in the log still completes.

**Test.** `interrupted_seal_completes.py` and `interrupted_publication_keeps_hashing.py` in `tests/faults/python`.
