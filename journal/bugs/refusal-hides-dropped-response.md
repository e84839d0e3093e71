# A refusal withdrew a true report behind a path that drops large packets

**Found by:** A model developer, from the code, as the cost of [an earlier fix](../simulator-false-reports.md).

**Symptom.** If a holder refused a test of leaves that it had lost, the report of its other ranges was withdrawn until a pull was overdue again.

**Cause.** Every refusal was strong evidence, although it is a small packet.

**Fix.** It is strong only if the holder owes no other pull, which it does if the path has dropped a response.

**Test.** `refusal_of_a_test_withdraws_no_report_while_another_pull_is_overdue`.
