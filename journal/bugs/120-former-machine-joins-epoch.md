# 120: a former scheduler joined an epoch that excluded its name

**Found by** a tester (a model), from a paragraph of [the epoch's review](../review-epoch.md) that had accepted the risk.

**How it showed.** After a rebuild, the former machine still ran, and one replica had its address. It joined the next epoch if that excluded its name, or if its
disk was emptied. A partition then gave two leaders, and a seal was lost.

**Cause.** The epoch recorded only its members' addresses, and admitted an empty disk at any address.

**Fix.** The epoch has one address for every name, and no exception for empty disks. Both cases were first added to the seeded model, where each lost an entry.
Seeds 0 to 2,999 have no violation with the fix.

| Option for the address of an excluded name | Result |
|---|---|
| That of the previous epoch | It names the former machine if the operator has edited the configurations for a rebuild since |
| The one on which all members agree, or none | One outdated configuration would lock out the right machine, and safety needs only that there is one address |
| That of the command's configuration | Chosen |

**Cost.** In a cluster that has had a `cep recover`, machines at new addresses now wait for step 3 of the rebuild. That step was already required.

**What a tester of the fix found**

- An excluded replica adopted the epoch while it still had a move that the restore had undone, and resolved the recorded address to the former machine. Moves now count
  only from a sender that has an entry of the epoch (`former_machine_joins_through_undone_move.py`). Being a member is not enough, since a member can restart from an abandoned disk.
- The fix locked out a replica whose recorded address was outdated, and `cep replace-scheduler` did not help: its move began at the leader's configured address. A move now
  retires the recorded address too (`replacement_never_joins_epoch.py`).

**What remains.** Two machines whose configurations have the same host name, and which different replicas resolve it to, have the same address. An empty disk carries
nothing else that would tell them apart. An epoch that an earlier release started lacks the addresses of its excluded names until the next `cep recover`.

**Tests.** `epoch_admits_no_former_machine_of_an_excluded_name`, `epoch_admits_no_emptied_former_machine`, and `recovery_without_replica_admits_its_former_machine.py`.
