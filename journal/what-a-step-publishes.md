# What a step of a running model publishes

The guide chose the new files of a Zarr store with `find -newer`, and so omitted chunks (bug 136). Only the parent knows what it has.

| Option | Result |
|---|---|
| `sleep 2` after the marker | Covers whole seconds, but no rename, restore or removed step |
| Compare names and sizes with the parent's listing | Misses a rewritten chunk of equal size |
| Publish everything, and let the seal drop what the parent has | Exact for ranks too, but every step would sync, list and verify the whole store twice, and the log's commands would need a flag |
| Hash everything, and compare with the parent's roots | Reads the whole store in each step. It would also inherit equal bytes from a path that has since been moved |
| Compare the parent's roots, and the node's record of path and fingerprint | Chosen |

A file is inherited only if the node's index has the parent's root for that path, with the file's present fingerprint. Everything else is published, so
each doubt costs only time. Where a fingerprint proves nothing, which is the seal's rule, the file is hashed as well. **On Lustre and NFS each step therefore
reads the whole store.** For that reason the guide's layout with one file for each step names the previous step as its parent, and compares the directory
only if that step is gone.

A renamed or deleted file would stay in the version. The first idea was to remove the files that the directory lacks whenever no `--part` is given. Two
publishers without `--part` would then remove each other's chunks, silently. So that is a second option, `--remove-missing`, and ranks name such files
with `--remove`. A rank that forgets it leaves a name whose read fails, or an outdated file, but omits nothing.
