# Schedulers panicked at the thread limit

**Found by.** The model testers `publishing` and `review`.

**Symptom.** One `cep status` or one request ended every scheduler.

**Cause.** tokio panics if its blocking pool is empty and no thread can start.

**Fix.** Raft's runtime comes from `build_parallel_runtime`, which keeps a blocking thread alive.

**Tests.** `status_crashes_schedulers_at_thread_limit.py`, `scheduler_exits_at_thread_limit.py`.
