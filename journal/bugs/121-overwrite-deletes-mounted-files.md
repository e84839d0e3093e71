# `--overwrite` deleted the files of a mounted file system

A tester, which is a model, saw it once, and also that `--overwrite` moved its own working directory. A new script repeats both, and shows the first
for `--update` too.

**Cause.** The replaced directory was deleted recursively. Only `--update` looked at the working directory, and nothing looked for mount points.

**Fix.** One check refuses a directory that contains a mount point or the working directory, or that its own path leads through. It runs at the start
and before the rename. Every recursive removal looks for mount points again. It reads the mount table, because a bind mount has the device number of
its parent, and a Btrfs subvolume has another.

**Tests.** `replacement_deletes_mounted_files.py`.
