# The compatibility test of an empty disk failed once under load

**Found by.** A model, in one run whose output is lost. It did not repeat in 112 runs.

**Probable cause.** By reading. The harness tests whether a process has exited by taking its `flock`, and released it by closing the
file. A child that another test thread is spawning shares that descriptor until its `exec`, and keeps the lock. `cep cluster up` then
takes the killed scheduler for a running one.

**Fix.** The harness unlocks explicitly. There is no test, since the failure was never reproduced.
