# A mirror of `NAME@latest` never completed

Two testers, which are models, found it. A mirror that was slower than the removal of versions resumed 0 bytes in each run. After a restore had lost
its version, each run exited with 2.

**Cause.** An update discarded the unfinished state of any other version. The alias was resolved again only after "removed", not after "not found".

**Fix.** The state is converted, as for bug 134, and keeps the segments that the new version has at the same position. Any "not found" resolves the
alias again.

**Tests.** `mirror_of_latest_discards_bytes_of_removed_version.py`, `restore_blocks_mirror_of_latest_version.py`,
`interrupted_download_keeps_what_the_next_version_inherits`.
