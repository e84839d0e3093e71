# `check_files=True` accepted the file of another cluster

**Found by.** The model tester `clients`.

**Cause.** `ukey` hashed only the name and the size.

**Fix.** It hashes the roots of the file's segments. A cache with `check_files=True` fetches its files once more after the upgrade.

**Test.** `test_ukey_depends_on_the_content` and `python/file_cache_check_accepts_other_cluster.py`.
