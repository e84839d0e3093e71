# Bug U5: a deleted dataset download of e2b03d5 needed `overwrite=True`

**Found by.** The model tester `check-reruns`. 7ae4301 accepted the call.

**Cause.** Its `OUTPUT.cep/` has the request of format 1, and since the fix of W1 a new download never uses that format.

**Fix.** A state with neither an output nor a payload has no data to protect, so any request may replace it.

**Alternative.** A fallback to format 1 would not compare the copies of a coordinate (bug 26).

**Cost.** None.

**Test.** `state_of_a_deleted_output_yields_to_another_request`; `python/upgrade_refuses_deleted_download.py`.
