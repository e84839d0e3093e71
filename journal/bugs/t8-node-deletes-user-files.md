# A node deleted a user's files in its data directory

**Found by.** The model tester `operator`.

**Symptom.** `cep node --data DIR` on a directory with `versions/2024/` and `incoming/` of its own deleted their
content.

**Cause.** The node took every entry of those directories for its own.

**Fix.** A node refuses a directory that no node has used if it has content under a name that a node needs. In any
directory, it deletes only files with the names that it creates.

**Alternatives.** Requiring an empty directory would refuse mount points with `lost+found`, and directories with a
configuration or a PID file.

**Tests.** `new_node_refuses_a_directory_with_content_under_its_names`, `node_deletes_only_files_with_its_own_names`,
`node_deletes_user_files_in_data_directory.py`.

The first fix also refused a node's own directory after all of its files had been deleted, since `versions/` still had
subdirectories. The chaos checker found that. Only files with foreign names now count as content.
