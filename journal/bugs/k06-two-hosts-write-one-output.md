# K6 with K55: two hosts wrote one output where locks are local

**Found by.** Suspected from the documents, and reproduced by a model developer, with a deleted lock file in place of a
second host.

**How it showed.** A run renamed the payload of another version's request, and exited with 0.

**Cause.** A tree's payload was checked only by names and lengths, and fast transfers skip the final hash.

**Fix.** Each writer puts a random token into `writer`, and checks it at every sync and around the rename; the latest
one wins. A run that displaces a writer of another request hashes its payload again before the rename. Not covered: two
hosts on one data directory, and other programs that write into `payload` during a fast transfer (K55).

**Failed attempts and alternatives.** The model tester `check-outputs` found two defects of the first version. The token
was written before `--overwrite` had freed a full disk (`overwrite_fails_on_full_disk.py`). The displaced writer
overwrote journal records of its successor (`second_host_loses_durable_bytes.py`), which now continues in a copy of the
journal.

**Cost.** One small file per download, and one read of it per sync. After a SIGKILL, the rerun copies the journal.

**Test.** `crates/cep-store/tests/worker/local_locks.rs`; `worker/two_hosts_write_one_output.py`. Not run on real NFS or
Lustre.
