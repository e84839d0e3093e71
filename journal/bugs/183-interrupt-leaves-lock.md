# 183: Ctrl-C left a NetCDF-4 reader locked

**Found by** a tester (a model).

**How it showed.** After one interrupt in some hundreds, every later read of the file hung.

**Cause.** The lock was taken and released by Python functions and a generator. A signal handler can raise at the start of any of those.

**Fix.** The `with` statement uses the native lock itself, and the protected code is a function that is called within it.
The script then showed the same fault in the lock of `concurrent.futures.Future`, which the event loop takes too. `BackgroundTask` replaces those futures.

**Tests.** `test_interrupts.py`, which raises at each call in turn, and `interrupt_leaves_reader_locked.py`, which needs a core for two minutes.
