# `open_output` paired an old index with a new payload

**Found by.** The model tester `clients`.

**Cause.** It parsed the index before it opened the payload, so a concurrent `overwrite=True` gave the values of another step.

**Fix.** It opens the payload first, and checks after reading the index that the path still names that file. The index changes only while there is no output.

**Test.** `test_output_that_is_replaced_while_it_opens_is_refused` and `python/open_output_mixes_replaced_download.py`.
