# Bug 60 and K27: workers, nodes and Python panicked at the thread limit

**Found by.** The model tester `worker`.

**How it showed.** A tree download under `ulimit -u 4` panicked in every run.

**Cause.** `scope.spawn` panics if the thread cannot start. So does tokio for a worker thread, and for the first thread
of an empty blocking pool.

**Fix.** File operations and hashing fall back to the calling thread. `cep_transport::build_parallel_runtime` and
`build_serial_runtime` first start and join the threads that they need, and return an error if that fails. A parallel
runtime keeps one parked and one usable thread in its pool. If another process takes the last threads between that check
and the start, tokio panics or leaves workers without a thread. The panic is caught, the start waits until every worker
runs, and both cases yield the same error. A Rust program's own runtime is its own concern.

**Failed attempts and alternatives.** Rejected on paper: an unlimited keep-alive, because a node would keep hundreds of
threads after one blocked disk; a parked thread alone, because tasks would then wait for as long as the limit lasts.

**Cost.** Two idle threads per parallel runtime.

**Test.** `crates/cep/tests/cluster/thread_limit.rs`; `worker/tree_download_panics_at_thread_limit.py`.
