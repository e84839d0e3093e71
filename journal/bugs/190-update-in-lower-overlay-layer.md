# An update of a tree in a lower layer of an overlay failed after the transfer

A tester, which is a model, found it. Each run ended with "Invalid cross-device link".

**Cause.** Without `redirect_dir`, an overlay cannot rename such a directory.

**Fix.** No atomic replacement exists, and moving the files one by one would let a crash leave half an output. So `--update` and `--overwrite` refuse
before the transfer, and say how to copy the output. The tester's script described that as acceptable, but checked only for completion. The new one
requires the refusal before any byte, and completion after the advised copy.

**Tests.** `update_of_lower_overlay_output_always_fails.py`.
