# Bug 79: long file names and output names failed with status 1

**Found by.** The model tester `worker`.

**How it showed.** "File name too long" for a tree with a name of 4,090 bytes, and for an output name of 252 bytes.

**Cause.** The scan of a tree used absolute paths. Nothing checked that `.cep` and `.index.json` fit.

**Fix.** The scan works relative to the root's descriptor, in two steps for 4,096 bytes. An output name above 251 bytes,
or 244 with an index, is status 2.

**Test.** `tree_has_a_file_name_of_4096_bytes` and `output_name_has_room_for_its_suffixes` in
`crates/cep-store/tests/worker/existing_outputs.rs`; `worker/tree_with_long_file_name_fails.py`.
