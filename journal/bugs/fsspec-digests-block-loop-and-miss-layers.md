# The digest check of a cache blocked the event loop, and some pickled layers had no digests

**Found by** a tester (a model) of the [binding of pickles and caches](fsspec-mixes-contents-after-restore.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Without a leader, three concurrent misses of an asynchronous `simplecache::` failed after 60 s in place of 20 s, and no other task ran | The coroutine waited synchronously for the digest | The check yields its lookup, and the coroutine awaits it | `cache_lookup_blocks_event_loop.py` |
| After a restore, a pickle of `ReferenceFileSystem(references, remote_protocol="cep")` read the new content | The patch skipped layers with positional arguments | They are converted to keywords | The pickle `positional` in `fsspec_mixes_contents_after_restore.py` |
