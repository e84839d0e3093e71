# Files that had returned were reported as lost

**Found by.** The model tester `limits`.

**Symptom.** Status 3 for up to 50 s after the directory with a million files had returned.

**Cause.** Pulls and the absence list answered from the record of the last check, and one thread checked all files in turn.

**Fix.** A pull of a missing file looks at it. That alone does not suffice, because a reader does not pull what the list calls missing. So the node also
watches the outermost inaccessible path above each missing file, twice a second, and lists the files as untested once that path is back. Letting the records
expire instead would have kept a real loss of many files from ever being confirmed. With a million files, the first download, 12 s after the return, now
succeeds.

**Tests.** `returned_file_is_untested_until_a_pull_finds_it`, and the idle script `restored_files_stay_missing.py`.
