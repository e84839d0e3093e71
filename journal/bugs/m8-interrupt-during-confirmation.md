# Bug M8: `Client.publish` raised `KeyboardInterrupt`, and was sealed

**Found by.** The model tester `check-nodes`, with `tests/faults/nodes/interrupted_python_publication_is_sealed.py`.

**Cause.** The sync of the marker and its removal, which commits, ran in one poll. Python saw a signal during a slow sync
only afterwards.

**Fix.** The publisher yields between them. No attempt failed.

**What remains.** Python looks for signals every 50 ms, and may raise one just after any call has succeeded.

**Test.** That script.
