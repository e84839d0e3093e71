# With all state lost, two overwrites can empty the last copy (open)

**Found by.** The model tester `check-final`.

**Symptom.** `request` and `journal` are truncated, and the holder is dead. After an interrupted `get b --overwrite`,
`get a --overwrite --allow-partial` replaces the complete output by an empty one.

**Cause.** The second request becomes the owner of the output, and the guard of U1 needs records of the journal.

**Fix.** Open. Q1, G4, G7 and U1 each closed one way to this loss. A general rule is still to be tried: a partial output
replaces only a file that this run has compared with its version.

**Tests.** `worker/lost_journal_and_request_empty_output.py`, expected to fail.
