# K55 (open): a changed payload is delivered

**Found by.** A documented limit. A download at 100 MB/s exits with 0 although another program has changed a byte of
`OUTPUT.cep/payload`.

**Cause.** Blocks are verified before they are written. The payload is hashed again only if that adds at most 1% to the
transfer.

**Fix.** None was attempted. Hashing every payload again would narrow the window to the time after that pass, at the
cost of reading each output once more.

**Test.** `tests/faults/worker/modified_payload_is_delivered.py`, which is expected to fail.
