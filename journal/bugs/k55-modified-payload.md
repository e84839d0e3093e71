# K55: a changed payload was delivered

**Found by.** A documented limit.

**How it showed.** A download at 100 MB/s exited with 0 although another program had changed a byte of
`OUTPUT.cep/payload`. A partial output had such a byte at any rate.

**Cause.** Blocks are verified before they are written. The payload was hashed again only if that added at most 1% to
the transfer, and the copy for a partial output never.

**Fix.** Every payload is hashed before its rename, on up to 16 threads, and damaged groups are fetched again, at most
three times per run. The pass is repeated if the inode or a timestamp of any file has changed meanwhile, since a write
behind the pass would be missed. A partial output's copy is hashed; damage there is status 1, and the rerun repairs it.
Relays needed no change: the receiver verifies each block, and the relay then retires it.

The pass can take minutes, so it counts as progress for the stall timeout, ends at SIGTERM or a cancellation, and the
worker keeps reporting to the leader.

**Alternatives.** Timestamps alone cannot replace the pass: the worker's own writes hide those of others. Failing when
timestamps keep changing would make a file system with unstable ones unusable, so three clean passes are accepted.

No check excludes a write between its last `stat` and the rename. That is the same as a write just after the rename.

**Cost.** Each output is read and hashed once more, from the disk if it exceeds the page cache. A tree has one more
`stat` per file.

**Test.** `crates/cep-store/tests/worker/final_check.rs`; `relay_with_a_flipped_byte_retires_and_refetches_one_group`;
`worker/modified_payload_is_delivered.py`; `worker/payload_changes_during_final_check.py`.

[The final check](../final-check.md) has since replaced most of that hashing.
