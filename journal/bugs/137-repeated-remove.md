# A repeated or late `publish --remove` removed nothing

**Found by.** The model tester `storage`. The model tester `operator` reproduced the case of a sealed version.

**Symptom.** Of two commands with the same path, only the removals of the second took effect. For a sealed version, `--remove` and `--parent` were ignored with
status 0.

**Cause.** A seal includes the last run of each description, and the description omitted the removals. A replica never looked at its parent.

**Fix.** The description in the catalog has a hash of the removed paths. That on the node does not, so the parts are still replaced. The leader refuses a
replica with another parent, or with a removal of a file that exists.

**Tests.** `repeated_publication_drops_earlier_removals.py`, `replica_ignores_remove_option.py`. One cluster test had expected a repetition without `--remove`
to undo a removal, against the manual, and now expects the opposite.
