# `--update` with a part deleted a whole mirror that was made with the path `.`

A tester, which is a model, found it in the fix of clients-3. The command exited with 0.

**Cause.** The guard compared the stored key only with that of a query without a path.

**Fix.** It also tries the empty path, `.`, `./`, `/` and `/.`. The key is a stored hash, so it cannot be normalized afterwards, and a spelling such as
`//` or `././` stays unguarded.

**Test.** `update_with_part_deletes_mirror.py`.
