# `--update` with a part deleted a whole mirror that was made with the path `.`

A tester, which is a model, found it in the fix of clients-3. The command exited with 0.

**Cause.** The guard compared the stored key only with that of a query without a path.

**Fix.** It also tries the empty path, `.`, `./`, `/` and `/.`. The key is a stored hash, so it cannot be normalized afterwards, and a spelling such as
`//` or `././` stays unguarded.

**Test.** `update_with_part_deletes_mirror.py`.

**Second fix.** A list of spellings missed `//`, `././` and a root beside another path. A flag in the state would not have protected existing mirrors.
So an output that has a whole version is now also kept if the request omits one of its files that the new version still has. That takes one lookup, and
no knowledge of the spelling. The same glob never omits such a file. What such an update can still delete, an update to the whole version deletes too.
The test is `update_with_part_deletes_mirror_of_unusual_root.py`.
