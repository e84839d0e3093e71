# A node whose IP address changed kept advertising the former one

**Found by.** The model tester `operator`.

**Symptom.** The node was alive in the status and a drain counted its copies, but no reader could connect to it.

**Cause.** A node chose its address once, at its start.

**Fix.** Every 2 s, a node tests whether it can still bind the address. If not, it chooses again and registers anew.

**Alternatives.** Choosing again after each election would move a host with several networks between addresses that both
work.

The first fix left out an interface, subnet or name in `--advertise` and `--listen`. Those are now resolved again.

**Cost.** A node whose `--listen` address changes exits with 4, since its server cannot replace its listener. A translated
address, which no interface has, is resolved only at the start ([M3](m3-fallback-address.md)).

**Tests.** `node_keeps_former_address.py`, `node_keeps_former_interface_address.py`.
