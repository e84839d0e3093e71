# `replicate` never tried a second target if the first could not reach the source

**Found by.** The model tester `replication`.

**Symptom.** Status 1, without a cause, although another node could have stored the copy.

**Cause.** A report did not distinguish a source without the bytes from one that did not answer, and each pass chose the
same target.

**Fix.** A report lists the sources that did not answer, and the error names them. The next pass prefers a node that has
not failed, as far as possible from those that have.

**Alternatives.** Trying every node in one pass would take 20 s for each node of the cluster if a firewall blocks the
source.

**Cost.** A batch tries one target in each of five passes.

**Tests.** `target_that_cannot_reach_the_source_is_followed_by_one_in_another_location`,
`replicate_retries_only_partitioned_target.py`.
