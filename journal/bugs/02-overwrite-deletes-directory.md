# Bug 2: `--overwrite` of one file deleted a user's directory

**Found by.** The model testers `worker` and `review`.

**How it showed.** Status 0, and the directory was gone, if an old `OUTPUT.cep/` existed or the directory appeared
during the transfer.

**Cause.** Any stored request counted as proof that cep had created the directory, and the rename did not check again.

**Fix.** A directory is cep's only if every entry has the name, type and length of a file of the stored or the previous
request. This is checked at the start and before the rename, with the check for links and special files.

**Test.** `single_file_never_replaces_a_directory_with_files_of_the_user` and
`directory_or_link_that_appears_during_the_transfer_is_kept` in `crates/cep-store/tests/worker/existing_outputs.rs`;
`review/overwrite_deletes_user_directory.py`.
