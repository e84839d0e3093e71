# A former machine makes a replica forget its peers' addresses

**Found by.** The model tester `check-moves`.

**Symptom.** An empty replica was still recovering 60 s after a partition. It is a regression of X1, and the rest of
AI2.

**Cause.** Whole reports expire, and pooled connections do not repeat them.

**Fix.** A replica that has stored moves repeats `Hello` before each probe, and a leader repeats it after a follower has refused
its entries as recovering. So a running peer's report reaches a replica without a bound again. I kept the expiry, since X1 would return without it.

**Cost.** One more round trip per such request. A cluster in which all replicas follow a leader sends none.

**Test.** `scheduler/former_machine_expires_peer_addresses.py`.
