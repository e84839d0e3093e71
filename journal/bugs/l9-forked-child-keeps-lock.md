# L9: a forked child kept an output locked

**Found by.** The model tester `clients`.

**How it showed.** After SIGKILL of a Python process, the rerun found the output locked by an idle pool worker.

**Cause.** The lock belongs to the open file, which `fork` shares.

**Fix.** A `pthread_atfork` handler replaces the child's descriptors of output locks by `/dev/null`.

**Test.** `clients/forked_worker_keeps_output_lock.py`.
