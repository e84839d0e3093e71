# Recent and inaccessible files

A node trusts a file whose fingerprint (size, inode, `mtime`, `ctime`) equals the one from before it
was hashed. Figures are from a 32-core virtual machine under heavy unrelated load, with files on
tmpfs and `crates/cep/tests/fixtures/coarse_timestamps.c` preloaded, which rounds timestamps to seconds.

## A write in the same second

The loop "write a file, publish it, overwrite it with as many bytes, seal" sealed a corrupt version
in 9 of 10 rounds with 76973b8. The second write had the first one's timestamps. git's index has
the same race, and its rule applies here: a fingerprint vouches only for bytes that were read after
its timestamp interval had ended. There are two ways to meet that rule.

| Option | Cost for a file that was just written | Assessment |
|---|---|---|
| As git does: mark a recent fingerprint, and compare the content later | Two more reads of the file. For 4 GiB in memory, the seal took 2.2 to 2.6 CPU seconds and the monitor 1.8 to 2.1 more, against 0.1 in all (3 runs of 76973b8 with a touched file) | Not built. Ranks publish right after their last write, so this would be the usual case, and it grows with the data. git learns the file system's time from its index file; a node's data directory is on another file system |
| **Wait for the end of the interval, then hash** | 20 ms, or 2.02 s with whole-second timestamps, once per publication | 0 wrong seals in 10 rounds. No stored format changes |

The wait is measured on the local monotonic clock from the `stat`, so it is right for any clock of
the file server. The wall clock only decides whether to skip it. That makes a large allowance for
skew cheap, 60 s, whereas with marks every file of the last minute would be hashed again.

The monitor has the same race when it records a changed file's new fingerprint. Waiting inside each
check would cost 2 s per file after a mass restore, so a step reads all its fingerprints first and
waits once.

Not covered: a write through a mapping whose page is already dirty, which changes no timestamp, and
a client's cached attributes on NFS or sshfs. Workers still verify every byte.

## A failed `stat`

A failed `stat` was treated as one more fingerprint. The check then marked every group as damaged and
overwrote the good fingerprint, so the file's return hashed it all again, and workers reported
`corrupt`. It is now a state beside the health record, which it leaves alone.

That state is stored in a file of its own, so `health` keeps its format. Without storing it, a
restarted node would announce deleted files as healthy until its sweep reached them: 2,000 s for a
million segments. The opposite delay existed already, since a restart forgot which segments to poll
in every step; the monitor now starts with the stored ones.

A missing fragment answers `NotPublished` rather than `NotHeld`, which denies the whole segment and
would hide another fragment on the same node.
