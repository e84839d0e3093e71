# A replica on a `cep mount` counted as a copy

**Found by.** A tester, which is a model.

**Symptom.** A user published a directory of a mount as a replica. Repair deleted the copy that the mount read, without any fault.

**Cause.** Every FUSE file was durable, and this one had an inode number of its own.

**Fix.** A file on the device of a `cep mount` counts as no copy, also through a link, an overlay or a loop device, and with
`--trust-volatile-storage`. Other FUSE files justify no deletion or drain.

**Tests.** `replica_on_cep_mount_makes_repair_delete_last_copy.py`, `drain_relies_on_unidentified_storage.py`.
