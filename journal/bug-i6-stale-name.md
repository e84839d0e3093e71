# A name that is stale at the start of a node counts as translated (open)

**Found by.** The model tester `check-final`.

**Symptom.** Readers exit with 3 until the node restarts, although `--advertise` resolves correctly by then.

**Cause.** A name that first resolves to a foreign address and then to a local one looks exactly like the trigger of
[Y1](bug-m3-fallback-address.md).

**Fix.** Following the name caused G1 and Y1. Telling the cases apart needs a connection to the advertised address,
which was not built.

**Tests.** `nodes/stale_name_counts_as_translated.py`, expected to fail.
