# Bug 152: a large read of the mount returns short

**Found by.** A tester, which is a model. NetCDF gave zeros after a handled SIGTERM, and for a reader of another user. A reader that was process 1,
or blocked its signals, survived its SIGBUS.

**Cause.** The kernel returns the earlier bytes of a split call for any error, also `EINTR`. The mount took a call that it could not inspect for a
new one, and assumed that SIGBUS always ends a process.

**Fix.** One function, `Waits::complete_request`, decides each failure. If the request may continue a call, it ends the reader, with SIGKILL where
SIGBUS would not, or else keeps waiting. The exit waits for the calls in progress. One case remains, with `--wait-for-holders`: a call with more than
64 buffers whose process the mount cannot inspect.

**Test.** The scripts of 152 in `tests/faults/index.tsv`, and the unit tests of `signals.rs`.
