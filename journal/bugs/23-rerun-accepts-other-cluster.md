# Bug 23: without a leader, a rerun accepted another cluster's output

**Found by.** The model tester `worker`.

**How it showed.** Status 0, and `COMMAND` read the bytes of another cluster's version of the same name.

**Cause.** The key that recognizes a request without a scheduler covered only the query.

**Fix.** The key also covers the certificate of the cluster's authority. A run with a leader stores its key, and keeps
the request ID.

**Cost.** State of an earlier release does not name its cluster, so its first rerun needs a leader and exits with 4
without one. Accepting the old key would keep the bug for every existing output.

**Test.** `reruns::rerun_without_a_leader_accepts_only_an_output_of_its_cluster`;
`worker/offline_rerun_accepts_other_cluster.py`.
