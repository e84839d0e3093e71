# Q1: a damaged `request` let `--overwrite --allow-partial` empty the last copy

**Found by.** The model tester `check-outputs`.

**How it showed.** After an interrupted `--overwrite` with another version, `request` was truncated or unreadable. A return
to the first version, whose holder was dead, replaced its intact output by 0 bytes. The read error did so only since the fix of A5.

**Cause.** The state that was set aside was restored only if another request could be read. A partial output then took
any such state for that of another request.

**Fix.** It is restored whenever the current request is not known to be the same. If `request.previous` is the damaged
file, its journal decides, by verifying the output.

**Failed attempt.** The first fix missed a `request` that was damaged before the overwrite, and a deleted `request.previous`
(G4, found by the model tester `check-repairs`; `worker/damaged_state_empties_output.py`). The journal of another version is
now set aside without its request too, and is consulted whenever it exists.

**Cost.** None.

**Test.** `damaged_request_file_does_not_lose_the_output_of_an_interrupted_overwrite`;
`worker/request_read_error_empties_output.py`.
