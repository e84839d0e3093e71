# Pickles and caches of fsspec were not bound to the digest

**Found by** a developer (a model), as the rest of [bug 133](133-client-follows-resealed-name.md). After a restore and a new seal of a name, a pickled
filesystem read the new content, and a cache returned the former one.

**Cause.** The bindings stayed in the process. A cache finds a file by its path alone.

**Fix.** A pickle has the client's bindings, about 50 bytes for each version. They are no part of the key of fsspec's instance cache, so the copies in one
process still share a client. Only a pickle that conflicts with that client gets another one. A layer such as `simplecache::` pickled only the options of its
filesystem, and now pickles the filesystem.

A cache records each version's digest beside its files, and raises if the name has another one.

| Option for caches | Why not |
|---|---|
| The digest in the name of each cached file | It breaks `same_names`, discards existing caches, and cannot find a file without a cluster |
| `check_files` for all | `simplecache::` has no metadata, and each file would need a leader |

**What remains.** A cache must work without a cluster, so it serves its files if no leader answers within 2 s. The client is then bound to the cache's digest,
and mixes nothing. Files that an earlier release has cached have no record, and count as the content that is current at the next miss.

**Tests.** `fsspec_mixes_contents_after_restore.py`. `cache_without_leader_returns_former_content.py` is expected to fail.
