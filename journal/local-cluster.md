# Ports and process identity in a local cluster

## Problem

`cep cluster up` must restart a killed process at its old address, many clusters must run side by
side (the tests start dozens), and `cep cluster down` must never signal an unrelated process.

## Ports

None of the rejected options was built; each fails by construction.

| Option | Result |
|---|---|
| Fixed ports | Two clusters collide |
| Ports chosen by the kernel on 127.0.0.1 | While a process is down, any outbound connection or other cluster can take its port |
| Random ports below the ephemeral range | Safe from outbound connections, but two clusters can draw the port of a stopped process |
| **A random address in 127.0.0.0/8 per cluster** | Outbound connections use 127.0.0.1 and other clusters use other addresses, so only a wildcard listener can take a port |

The last one ties the local cluster to Linux. Workers listen on the local address of their scheduler
connection, not on the wildcard address, so they do not take the ports either.

## Process identity

| Option | Result |
|---|---|
| Trust the `pid` file | PIDs are reused, and a restored data directory brings back an old file |
| Compare `/proc/PID/cmdline` | It becomes empty before the process has closed its sockets and locks, so a restart can fail |
| **A locked file as the process's stdin** | The lock lasts exactly as long as the process's descriptors, and the servers need no code for it |

A signal is sent only if `/proc/PID/fd/0` is that file. `kill -9` returns before its target has
exited, so `cluster up` also waits for a process that has SIGKILL pending.

The demo's processes ask the kernel for SIGKILL on the death of their parent. A signal handler alone
would leave them running after a `kill -9` of the demo.
