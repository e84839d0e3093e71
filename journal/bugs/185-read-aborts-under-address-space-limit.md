# A large read under `ulimit -v` aborted Python

A tester, which is a model, found it. A read of 1 GiB with 512 MiB of address space ended with SIGABRT.

**Cause.** Rust aborts after a failed allocation, and the only limit was the memory of the machine.

**Fix.** The five buffers whose size is that of a read are allocated fallibly, and the read raises. A process without room for small allocations still
aborts.

**Tests.** `read_beyond_address_space_limit_aborts_python.py`.
