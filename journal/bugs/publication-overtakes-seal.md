# A waiting publication could overtake a seal after an election

**Found by.** The model tester `operator`, once. The seal then exited with 2, or included that publication.

**Cause.** Only a lock in the leader's memory made a publication wait, and only during one call. Both commands repeat their calls to the new leader,
in any order. By the code, the same gap followed a lost connection, and each refusal for a publisher that has yet to confirm. After `cep rm`, a
repeated call could seal a new version of that name.

**Fix.** A seal has a random ID, and the log records its start. The state machine refuses publications until its end, and
refuses to resume an ended seal after a publication or a removal. So no timer decides what is sealed. A waiting publication
ends a seal whose caller has stayed away for 5 s, or for the first 30 s of a leader. A repeated call of a recorded
publication returns at once, since the seal waits for its confirmation.

**Alternatives.** A new leader could finish the seal by itself, without any timeout. That would seal a version irreversibly, possibly
hours after its user has interrupted the command. Logging the start before the lock is taken would let overlapping seals,
such as one loop in each rank, starve the publishers.

**Cost.** Scheduler format 4. One more log entry for a seal, and two for a dry run or a failure other than a missing `--part`. After a killed `seal`, publications
of that version wait as above. The catalog remembers 1,024 seals; an older one counts as new.

**Test.** `tests/faults/nodes/publication_overtakes_seal_after_election.py`, `seal_never_includes_a_publication_from_after_its_first_start`,
and the cluster tests `paused_seal_does_not_include_a_later_publication` and `killed_seal_delays_publications_only_temporarily`.
