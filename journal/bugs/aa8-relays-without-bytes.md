# Bugs AA8 and AA9: relays that answered without bytes were tried without end

**Found by.** A model tester (`core`).

**Symptom.** Containers with one address and port pulled from themselves, and hung beside an idle holder (AA8). 150
relays whose outputs were deleted made a download of 2 s take 71 s (AA9).

**Cause.** Only a failed connection counted toward replacing the relays by a holder.

**Fix.** Every assignment from a relay that ends with a shortfall and no byte counts. The downloads take 2.8 and 1.8 s.

**Cost.** A receiver whose relays are twice in a row not ready uses an idle holder. In the link model, `hotspot`, `basins`
and `mixed` have the same ratios and holder bytes with and without it (scale `small`, seeds 1 to 3). Real runs were not timed.

**Tests.** `holder_replaces_relays_that_answer_without_bytes`, `record/relays_with_own_address_hang_download.py`,
`record/relays_without_output_stall_download.py`.
