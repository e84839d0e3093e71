# A node without descriptors called intact files corrupt

**Found by.** The model tester `leads`.

**Symptom.** Status 3 and `corrupt`, while the node had three free descriptors.

**Cause.** Every error of a read, of a check and of `stat` counted as damage or absence.

**Fix.** `IoErrorClass` lists the errors that prove something about a file, and all others are transient. Such an error ends a check without a result, and
makes the groups of a read untested. A node that cannot open a file first closes its cached ones.

**Tests.** `descriptor_limit_of_node_reports_intact_files_as_lost.py`, `only_errors_about_the_file_itself_prove_its_loss`.
