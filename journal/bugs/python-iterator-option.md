# `drop_variables` applied to one file if it was an iterator

**Found by.** The model tester `clients`, as a lead: `download_dataset` ignored a generator.

**Cause.** The first file exhausted it.

**Fix.** An iterator becomes a list first. No attempt failed.

**Cost.** None.

**Test.** `test_drop_variables_may_be_an_iterator`.
