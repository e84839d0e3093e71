# Common forms of dates are not compared between ranks (open)

**Found by.** The model tester `check-last`.

**Symptom.** Beside a counter that agrees, February and March were mixed. It is a regression of AJ1.

**Cause.** The narrower pattern of dates misses eight forms.

**Untried fix.** Use a broad pattern for labels that differ, and the strict one for those that confirm.

**Test.** `python/common_dates_are_not_compared.py`, expected to fail.
