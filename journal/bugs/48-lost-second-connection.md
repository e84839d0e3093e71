# A fast transfer hung after losing its second connection

**Found by:** A model tester (`record`).

**Symptom.** No byte and no report until the stall timeout.

**Cause.** Probes used only the first connection, and the kernel notices a lost connection only by sending.

**Fix.** A probe goes on every open connection of its source.

**Cost.** One more small frame per probe.

**Tests.** `record/lost_second_connection_hangs_transfer.py`.
