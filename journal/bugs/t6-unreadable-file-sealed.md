# T6: a file that the node could not read was sealed and counted

**Found by.** A lead of the model tester `publishing`, which `operator` reproduced. `get` then reported `corrupt`.

**Cause.** The node opened only the first file of a publication, and none of a replica. The seal only called `stat`.

**Fix.** Adoption, the seal and a replica each open every file.

**Cost.** One `open` for each part in each step.

**Test.** `node_refuses_a_publication_with_any_file_that_it_cannot_open` in `cep-store`, and
`tests/faults/publishing/unreadable_file_is_accepted.py`.
