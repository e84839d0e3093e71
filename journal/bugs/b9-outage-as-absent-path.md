# Bug B9: `walk`, and `exists` behind a cache, took an outage for an absent path

**Found by.** The model tester `clients`, the former with fsspec 2025.3 to 2025.12. Its script needs such a release, so
it is not in the project.

**Cause.** Those releases do not derive `walk` from `_walk`. In every release, the caching filesystems answer `exists`,
`isfile` and `isdir` themselves, and ignore every exception.

**Fix.** The filesystem defines `walk`. `_caching.py` patches the three methods to ask a target of cep. No exception type
could do that, since `exists` has a bare `except`.

**Cost.** Importing the filesystem changes a class of fsspec. Other targets behave as before.

**Test.** `test_cache_does_not_take_an_outage_for_an_absent_path`, and `test_walk_raises_in_an_outage`, which failed with
fsspec 2025.3.2.
