# J2, J3: former schedulers that run on after a rebuild

**Found by** an audit of the journal and a review of the design (models), in the code.

**Fixed**

- A process whose `cluster-epoch` was damaged accepted any epoch, and so the schedulers that a recovery had replaced. The file now has a mirror.
  Refusing to start was the other option, but it would let one damaged sector take a node's data offline. Test: `node_with_one_damaged_epoch_file_refuses_restored_schedulers`.
- A replica skipped a log entry that it could not decode, and its next snapshot would have dropped that change for good. Only a mistake in an upgrade can
  cause such an entry. The replica now stops, which leaves the log for a corrected release. Test: `undecodable_entry_is_not_skipped`.

**No fix is possible** for these two, because each has a twin that must succeed, and in which the processes receive the same messages.

| Case | Its twin |
|---|---|
| A former majority runs, and a process that has never seen the new epoch reaches only it | One replica is cut off, and nobody has rebuilt anything. The majority must serve |
| The survivor of a rebuild is unreachable, its predecessor runs, and the other replicas have backups of that time | The operator restores that backup on purpose |

Both need a machine that the operator has declared lost, and that runs. `cep recover` states that risk, and needs `--accept-data-loss`.
