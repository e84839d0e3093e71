# Bug AI4: a repeated `replace-scheduler` reported no leader

**Found by.** The model tester `check-raft`.

**Symptom.** With the third replica down, it exited with 4 under a committing leader.

**Cause.** I had stopped counting the successor towards the majority that must store a move.

**Fix.** That change is undone. The documented procedure starts the successor only after the command has succeeded.

**Test.** `repeated_replacement_reports_no_leader.py`.
