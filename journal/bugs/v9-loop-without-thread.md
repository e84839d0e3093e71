# Bug V9: reads hung after fsspec's thread had failed to start

**Found by.** The model tester `check-python`, with `thread_limit_hangs_later_reads.py`. After one call at the thread
limit, `read_dataset` hung although the limit had ended.

**Cause.** `fsspec.asyn.get_loop` stores its event loop before it starts the loop's thread. After a failed start, it
returns a loop that nothing runs.

**Fix.** The package gets the loop from `cep._asyncio.get_loop`, which starts the missing thread or raises. It keeps the
same loop, since other filesystems may already refer to it.

**Cost.** The function depends on `fsspec.asyn.iothread` and `get_lock`.

**Test.** `test_reads_work_after_a_failed_thread_start`.
