# K57, Python: `UnavailableError.ranges` ended after 100,000 entries

**Found by.** It was a documented limit. A caller that skipped the listed ranges took the others for available.

**Cause.** A strided selection can have billions of runs, which no list holds.

**Fix.** Above that length the error carries strided patterns, and `.ranges` is a sequence that expands them on demand.
Above 16,777,216 patterns, using it raises `OverflowError`.

**Test.** `test_error_has_every_unavailable_range`.
