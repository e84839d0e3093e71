# T7: a read error of the configuration exited with 2

**Found by.** The model tester `operator`.

**How it showed.** After one EIO, the units would never restart the server.

**Cause.** Every failure to load the file counted as an invalid request.

**Fix.** Only a wrong path, permission or content is status 2, also for selection files. Other errors are status 1.

**Test.** `operator/config_read_error_prevents_restart.py`.
