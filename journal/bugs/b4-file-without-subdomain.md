# Bug B4: a file without `DOMAIN_*` attributes was put at index 0

**Found by.** The model tester `clients`, with `tests/faults/python/file_without_subdomain_is_shifted.py`.

**Cause.** Once one file had set the global size, no length was checked.

**Fix.** Selecting from a file with neither the global nor its local size is an error. No attempt failed, and it costs nothing.

**Refuted.** The same tester found that a slice of `nav_lat` fails if a subdomain of land has no file (B11). Nothing tells
such a subdomain from a lost file with points in the slice, so the error stays, and now advises `isel`.

**Test.** `test_file_without_a_subdomain_needs_the_global_size`.
