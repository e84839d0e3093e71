# AO1: `download_dataset(sel=array.coords)` downloaded an earlier region

**Found by.** The model tester `clients`.

**Symptom.** The output had the region of the previous call, even with `overwrite=True`.

**Cause.** The key of a stored plan represents an array by its values. `array.coords` is pickled as its array, so two parts of a
mask with equal values shared a key.

**Fix.** A mapping is represented by its items, which is how the selection reads it. No attempt failed, and it has no cost.

**Test.** `python/coordinates_as_selection_reuse_plan.py`.
