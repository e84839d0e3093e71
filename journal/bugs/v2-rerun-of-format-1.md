# Bug V2: `download_dataset` refused its own download of e2b03d5

**Found by.** The model tester `check-python`, with the packages of both commits.

**Cause.** Since the fix of bug 26, the request includes each file's copy of a coordinate, so the state belonged to
another request.

**Fix.** If existing state is refused, the call tries the request of format 1. No attempt failed.

**Cost.** The metadata is read twice in that case, and the output keeps format 1, whose copies are not compared.
`overwrite=True` downloads it again in format 2.

**Test.** `test_download_of_format_1_is_accepted_by_its_call`.
