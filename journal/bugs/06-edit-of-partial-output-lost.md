# Bug 6: an edit of a partial output was overwritten

**Found by.** The model tester `worker`.

**How it showed.** Edits within one timestamp tick, or through mmap on tmpfs, were lost without `--overwrite`. A copy of
an unmodified output was refused.

**Cause.** The output was identified by its inode, length and modification time.

**Fix.** It is identified by its content: hashed against the journal at the start, and compared with the payload before
the rename. The file `partial` is no longer written or read.

**Failed attempts and alternatives.** A content hash in `partial` would need a migration, and would refuse the output if
that file were lost.

**Cost.** A rerun reads the partial output twice. A partial file whose index was deleted counts as modified. A partial
tree from which files were only deleted does not.

**Test.** `edit_of_a_partial_output_is_found_by_its_content` and `copy_of_a_partial_output_is_not_modified` in
`crates/cep-store/tests/worker/existing_outputs.rs`; `worker/modified_partial_output_is_replaced.py`.
