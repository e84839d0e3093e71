# A former machine makes a replica forget its peers' addresses (open)

**Found by.** The model tester `check-moves`.

**Symptom.** An empty replica was still recovering 60 s after a partition. It is a regression of X1, and the rest of
AI2.

**Cause.** Whole reports expire, and pooled connections do not repeat them.

**Untried fix.** Repeat the reports on existing connections, or undo X1.

**Test.** `scheduler/former_machine_expires_peer_addresses.py`, expected to fail.
