# The documented steps of a running model omitted chunks

**Found by.** The model testers `storage`, `leads` and `user`.

**Symptom.** With whole-second timestamps, after a rename and after a restore, every command exited with 0, and readers got fill values. After a failed step,
all later versions lacked its file.

**Cause.** The guide selected files by the time of a marker file, which knows nothing of the parent.

**Fix.** `publish --skip-unchanged` and `--remove-missing`. See [what a step publishes](../what-a-step-publishes.md).

**Tests.** `test_model_steps.py`, `documented_zarr_steps_omit_chunks.py` and `documented_zarr_steps_omit_chunks_after_restore.py`, which all run the commands
of the guide.
