# Refuted: a test of replicas failed only with caches

**Found by.** A model developer. Under load, `replicas_with_other_boundaries_serve_their_bytes_without_the_first_holder` once
received bytes that it expects to be unavailable. It has run without caches since.

**Cause.** The verification of a partial replica pulls from the first holder. If that holder is busy, the leader reserves the line on an idle node, and
the test's next download fills that cache. The cache then serves those bytes without their holder, as it should.

60 runs with caches, 12 at a time on one core, passed. With `--upload-limit 20kB`, the same steps stored 1.04 MB in a cache, and
the download after the holder's death exited with 0 and had the right bytes. Without caches it exited with 3 (one run each).

**Fix.** None is needed. That a few leaves activate the whole line is [bug 81](81-cache-stores-bytes-read-once.md).
