# Bug 1: a contiguous part was taken to cover a strided one

**Found by.** The model tester `publishing`, with
`tests/faults/publishing/seal_crashes_node_with_strided_and_contiguous_parts.py`. That script and the two `contiguous_*`
ones showed a dropped part, a seal of disagreeing replicas, and nodes that panicked, one of them at every start.

**Cause.** For a contiguous outer extent, `covers` only compared byte counts within the inner bounds. It also answered
"no" when a subtraction reached the step limit, which would have left a placed segment unbound.

**Fix.** `Extent::covers` is exact, and enumerates runs beyond the step limit. The panic came before the index was
written, so a broken directory needs no repair. One that e2b03d5 had left crashing served both of its versions with the
new binary.

**Cost.** None. A part that e2b03d5 has dropped from a sealed version must be published again.

**Test.** `shortcuts_and_approximations_match_bitmap` and `covers_is_exact_beyond_the_step_limit` in `cep-layout`; the
first found no mistake in the other shortcuts. `replacement_of_random_parts_matches_plain_byte_sets` and the two
`contiguous_*` tests in `cep-store`.
