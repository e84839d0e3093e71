# Two more files could block `--timeout` and SIGTERM

**Found by.** A model review of bug 66.

**How it showed.** `cep get` never ended if its configuration, or the creation of `unavailable.json`, blocked.

**Cause.** The main thread, which handles signals and the timeout, accessed both.

**Fix.** Other threads do. At the stall timeout or an interruption, the list goes into the last line as patterns.

**Cost.** A dry run needs three threads, like a download.

**Test.** `crates/cep/tests/cluster/blocked_files.rs`.
