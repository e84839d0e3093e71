# A5: an unreadable `request` failed every rerun

**Found by.** The model tester `core`.

**How it showed.** With permanent EIO on `OUTPUT.cep/request`, each rerun exited with 1, also with `--overwrite`.

**Cause.** The file was read with the lock, and no option let a run go on without it.

**Fix.** With `--overwrite`, or with the file `damaged` that the message names, it counts as missing. The journal keeps
the received bytes.

**Cost.** With `--overwrite`, a temporary read error of only this file gives the request a new ID.

**Test.** `worker/unreadable_request_file_blocks_reruns.py`.
