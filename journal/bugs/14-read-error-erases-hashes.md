# Bug 14: one read error erased the stored hashes

**Found by.** The model tester `review`, with `tests/faults/review/transient_read_error_erases_stored_hashes.py`. 16 KiB
of damage became 16 MiB, permanently.

**Cause.** Unreadable hashes were taken as zeros, and the rebuild wrote back every hash that it could not confirm.

**Fix.** A rebuild writes only the hashes that the root confirms. After an error, the tree is read page by page.

**Alternatives.** Skipping the rebuild after EIO would never repair a tree on a bad sector, and would still trust a read
that wrongly returns zeros.

**Cost.** A rebuild takes several writes instead of one.

**Test.** `rebuild_overwrites_no_hash_that_it_cannot_confirm` in `cep-store`.
