# Bug A8: requests that waited for a busy relay ended as unavailable

**Found by:** A model tester (`core`).

**Symptom.** With a dead holder and one complete relay of 800 kB/s, 18 to 30 of 64 workers exited with 3.

**Cause.** Only a received byte postponed the confirmation, by 8 s, and a turn at that relay was further away.

**Fix.** The leader tells a worker periodically if a lost cell is held by a dense relay with a saturated link, unless that relay has failed the worker twice or has sent all it has. Each notice postpones the confirmation. The report is unchanged.

**Cost.** The leader examines up to 32 relays per list of lost cells.

**Tests.** `record/busy_relay_ends_requests.py`.
