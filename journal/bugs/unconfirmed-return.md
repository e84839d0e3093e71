# A return that one peer had stored could lose an entry

**Found by.** The [model of moves](../model-of-moves.md), in seeds 20247 and 41998 of commit 359c549. I did not reproduce it with processes.

**Symptom.** An emptied former machine returned while its successor was partitioned. The successor later won an election, or got a low bound.

**Cause.** The returning replica stopped asking at the first report of its return. In both traces, only one peer had stored it. The other knew it
only from that peer's report, which ends with that peer's disk.

**Fix.** A replica that knows of its own return only by reports counts no reply towards a bound until a majority without it has stored the return,
or all peers that an override leaves. A peer that has that address in its configuration stores a reported return before it answers that replica's probe.
No attempt failed.

**Cost.** A replica that starts at a former address with a disk from before its return must hear from a majority of the others, and not only from the leader.

**Tests.** `retracted_report_of_a_return_loses_no_entry`, `restart_after_a_lost_consent_yields_no_low_bound` and
`commit_of_a_leader_does_not_confirm_a_return`. Each also requires the violation without the rule. They run the real predicates under the modelled drivers.
