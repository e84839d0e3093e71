# Bugs 90 and 101: which storage counts as a copy

## Problem

`cep drain` exited with 0 while the only other copy was in memory. The check compared one magic number, `TMPFS_MAGIC`, for published files
only, and exempted a node whose data directory was on tmpfs too. Four variants of one script lost a version: a target on tmpfs, and a replica on ramfs, on
an overlay over tmpfs, or on tmpfs beside its data directory. In the other direction, two files on two new ext4 disks had inode 12 and the same
birth time, and counted as one copy.

## Decision

`cep-store/src/filesystem/durability.rs` gives each file system one value, the least of all storage below it. A copy is volatile if its file is, or if the data
directory is: after a reboot such a node has neither its ID nor its hashes, and a partial replica cannot even be published again without another holder.

| Question | Options | Choice |
|---|---|---|
| Who says that memory is enough | An option of `drain` and `replicate`, or of the node | The node. The status has no command line, and a node option covers all three with one flag on each copy |
| How a target is excluded | A field in `NodeEntry`, or a refusal of the pin | The refusal. The field was the first plan, but it is unknown until the node's first poll, so the refusal was needed anyway. The job already skips a node that has failed, and prints its reason |
| How long a result is cached | For the process, or for one operation | One operation. Device numbers and mount IDs are reused after an unmount |
| An overlay whose layers no path reaches | Volatile, durable, or ask the file | `FIEMAP` on the file, which the overlay passes to the real layer. tmpfs lacks it. "Volatile" would fail every drain inside a container, and "durable" misses layers that were given as relative paths |
| A loop device whose file no path reaches | The same | Volatile. A deleted image and a memfd both look like that |

## Wrong guesses

- The first version called `stat` on one file of each directory when a binding was added. That put a system call on a possibly hung NFS or FUSE mount into the
  node's only writer, and needed a background task at the start. Matching canonical paths against `/proc/self/mountinfo` needs no call per file and skips mounts with a
  server. A scrub, and the check of a changed file, still examine the file itself, because its path may have become a link.
- One flag served for "volatile" and for "cannot be synced". The check of a changed file would have cleared the second, so they are two flags.
- `statfs` on an overlay returns the numbers of its upper layer, but they do not identify tmpfs: XFS too has equal free and available blocks.
- `f_fsid` is derived from the UUID on ext4, but is the device number on XFS, which differs between two hosts that attach one disk. XFS and Btrfs are asked by their own ioctls.

## Tests

`drain_leaves_only_copy_in_memory.py` mounts 11 volatile stacks, 4 durable ones and a trusted tmpfs. `separate_files_count_as_one_copy.py` clones an image with and without a new UUID.
The development machine refused to create a zram device, and has neither brd nor device-mapper, so those are tested only against a mock of sysfs. hugetlbfs is not tested.

Not detectable: memory behind NFS, FUSE or a hypervisor, an instance store, and a zram layer of an overlay whose paths are hidden.
