# `replicate` exited with 1 while nodes were retired one after another

**Found by.** A model developer, in one of 50 replications of `replication_load.py`.

**Symptom.** Each pass copied a batch, and the job still ended with "no further node can store a copy" and no cause.

**Cause.** Inferred from the progress lines and the code, and not reproduced: only a new minimum of pending bytes
counted as progress, so five passes ended the job if a counted node left during each.

**Fix.** A pass that completes all of its batches counts as progress.

**Cost.** A job continues for as long as a counted node leaves during every pass.

**Tests.** `only_failed_passes_end_a_job`.
