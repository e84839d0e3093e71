# Bugs R1 to R3: regressions of the fixes for congestion and routes

**Found by:** A model tester (`check-routes`). The scripts are in `tests/faults/record`.

| Bug | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| R1 | No report behind a path that dropped large packets, with a round trip of 60 ms | Deliveries to another host behind the same NAT counted as evidence (bug 35) | The ping reply names the address, and counts only if that is the worker's own | `shared_address_hides_large_packet_loss.py` |
| R2 | Status 3 came 66 s after the last byte of a routed request | A holder that had lost a file looked detached (D1) | That wait ends 8 s after the last byte, and the confirmation follows 8 s later | `routed_request_waits_for_deleted_file.py` |
| R3 | Status 3 after the loss of a route, with 96 unreachable holders | Holders whose parts were complete were no longer listed as unreachable (D2), and were tried one by one | Nodes that have ever failed the worker come last, and each new leader learns of them (`MODE=election`) | `finished_holders_become_routes.py` |

**Cost.** Workers behind NAT can again report a healthy holder temporarily under congestion.
