# Many blocked files make a node refuse a healthy one

**Found by.** A documented limit, listed as a known bug by a model.

**Symptom.** With 300 blocked files, a readable file of the same version and file system was reported, and not delivered
within 30 s. With 5 it was delivered.

**Cause.** A node uses at most 256 threads for one file system of a version, and a blocked read keeps its thread.

**Fix.** Open. None was tried. A higher limit would only move the threshold.

**Tests.** `record/blocked_files_hide_healthy_file.py`, expected to fail.
