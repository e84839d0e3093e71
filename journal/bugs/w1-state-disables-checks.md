# Bugs W1 and W6: leftover state disabled the checks of a new dataset download

**Found by.** The model tester `check-python`, in the fix of V2b. After the deletion of an output, or with an empty
`request`, the call downloaded shifted values. It also refused a download of 7ae4301 that had been planned while a holder was down (W6).

**Cause.** Any file named `request` enabled the fallback to an earlier format, which planned again instead of using the
stored plan.

**Fix.** Only a complete output with its description is exempt. An interrupted one must pass the checks, and format 1
must place its files in the same way. A stored plan of the same selection is used and kept.

**Cost.** An interrupted download of an earlier release does not resume if a new call would be refused.

**Test.** `damaged_state_disables_dataset_checks.py` and `upgrade_repeats_wrong_download.py`.
`test_rerun_accepts_what_an_earlier_release_has_downloaded` had accepted an incomplete output, and now requires the
error. The script of the stored plan needs a build of 7ae4301, so
`test_rerun_uses_the_stored_plan_of_an_earlier_release` stands in for it.
