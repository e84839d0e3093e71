# `--skip-unchanged` omitted a file below another rank's `--remove`

**Found by.** The model tester `storage`, as a lead from the code.

**Symptom.** One rank removed a directory in which another had an unchanged file. The sealed version lacked that file, which it has without the option.

**Cause.** A publisher knew only its own removals.

**Fix.** The seal [knows the omitted files](skip-unchanged-alternates-conflicting-ranks.md), and no removal applies to them.

**Test.** `test_removed_directory_keeps_the_unchanged_files_of_another_rank`.
