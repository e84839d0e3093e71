# AG3: a damaged `holders` file ended `--wait-for-version`

**Found by.** The model tester `check-outputs`, in the fix of AA12.

**How it showed.** With an empty file and no leader, the rerun exited with 4 after 40 s.

**Cause.** The wait ended if the file existed, but a rerun can use only an intact one of its own request and credential.

**Fix.** Both apply the same conditions.

**Cost.** None.

**Test.** `worker/wait_for_version_ends_during_outage.py`.
