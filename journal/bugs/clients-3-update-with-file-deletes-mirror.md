# `--update` with one file, or with a glob, deleted the rest of a mirror

A tester, which is a model, found it. The command exited with 0, and the mirror was that one file.

**Cause.** The guard compared only the prefixes of two trees.

**Fix.** A tree and a file replace each other only if one command can yield both, or if the tree has the file. A mirror that was requested as a whole
version is not reduced to a part. The stored key shows that spelling: the selected files cannot, since a glob may match all of one version and not of
the next.

**Tests.** `update_with_file_deletes_mirror.py`, `update_with_part_deletes_mirror.py`.
