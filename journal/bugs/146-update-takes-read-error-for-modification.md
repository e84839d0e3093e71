# An update took a passing read error for a modification

A tester, which is a model, found it. After one second of `EIO`, the update exited with 2 and called the output modified.

**Cause.** The failed read retired blocks of the earlier output, and the last check took each retired block for a modification. Two other reads turned
an error into "not this request's output".

**Fix.** The earlier output retires nothing; its last check reads it again. An error there, or in a linked file, gives status 1.

**Tests.** `update_takes_read_error_for_modification.py`.
