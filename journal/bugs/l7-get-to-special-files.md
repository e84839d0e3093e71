# Bug L7: fsspec's `get` replaced links, FIFOs and devices

**Found by.** The model tester `clients`, with `tests/faults/clients/filesystem_get_replaces_special_file.py`.

**Cause.** Above 4 MiB, a temporary download was renamed to the destination.

**Fix.** A link is resolved first, and anything but a regular file is opened and written. No attempt failed.

**Cost.** Those bytes come in direct reads of 4 MiB.

**Test.** `test_gets_a_large_file_without_leaving_state`.
