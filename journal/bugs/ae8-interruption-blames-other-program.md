# AE8: an interrupted download warned of another program

**Found by.** The model tester `check-python`, and a loop of interruptions, in the fix of cancelled downloads.

**How it showed.** About 1 of 100 `KeyboardInterrupt`s logged "another program changed `OUTPUT.cep`".

**Cause.** Before its abort took effect, the task synced the store, whose close had removed the writer's token.

**Fix.** The sync of a cancelled store fails as cancelled, which is not logged. As before, a dropped download does not sync.

**Failed attempt.** Aborting the task before dropping its stop signal left 1 warning in 142 interruptions.

**Cost.** None.

**Test.** `cancelled_overwrite_changes_no_file`; `python/interrupted_download_blames_other_program.py`.
