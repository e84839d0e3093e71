# A cancelled download changed its destination later

**Found by.** CI, in one run of `rust_client::download_reuses_the_path_of_a_completed_or_cancelled_call`.

**How it showed.** Removing `output.cep` after a download had returned failed with `DirectoryNotEmpty`. It repeats if
strace delays some `mkdir` calls by 40 ms. With 12 copies of the test on two cores and a busy disk, 11 of 72 runs failed,
those inspected because the cancelled call held the lock for over a second.

**Cause.** Dropping a transfer aborted its task, but not its blocking threads. One that waited for the lock created the
directory again. Others could discard another request's state, write `holders`, or rename the payload. Python's
`KeyboardInterrupt` drops the same future.

**Fix.** The drop sets a flag, which each step checks before it changes a file, and closes the store. A thread may be
preempted after any check, so the next transfer of that path in the process also waits until the cancelled one has ended.

**Alternatives.** The flag alone leaves that race. A drop that waits for its threads would block an event loop on a
blocked disk.

**Cost.** A step that has begun, such as the final rename, still ends. Behind a cancelled call on a blocked disk, the
next one fails at the stall timeout, and no longer after a second.

**Test.** `crates/cep-store/tests/worker/cancellation.rs`, and the unchanged cluster test. That passed 150 of 150 runs
with delayed `mkdir` (before: 44 of 50), and 96 of 96 with 12 copies on two cores. After 140 `KeyboardInterrupt`s, no output
changed late and no state directory returned.
