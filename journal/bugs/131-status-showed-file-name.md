# 131: the status showed a restricted dataset's file name in an old error

**Found by** a tester, which is a model.

**How it showed.** A download had failed, and its version was removed before `--readers` was set. Everybody saw the error.

**Cause.** The status asked the grants by version ID, and they lacked that version.

**Fix.** It asks by the name in the row.

**Test.** `credentials/status_shows_file_name_of_restricted_dataset.py`.
