# Ranks that disagreed about a file sealed old and new content in turn

**Found by.** The model tester `storage`.

**Symptom.** Two ranks had one file, and one rewrote it. With `--skip-unchanged`, the steps had the old and the new content alternately.

**Cause.** The rank whose file equals the parent's omits it, so the seal never compares the two.

**Fix.** The publisher logs the parent's IDs of the files that it omits (`RecordInheritedFiles`), and the seal compares them with the files of the new layer
(`catalog/inheritance.rs`). Other content fails the seal, as it does without the option. The exception is a later publication on a node with one publisher, which replaces the file.

The first fix was a check in the publisher, for a file that was unchanged since the node bound it while the parent had other content. It saw only the layers that the parent uses,
sealed one wrong step first, and at first refused a rank's own moved link (late-1, `skip_unchanged_refuses_moved_link.py`). It is removed.

**Cost.** One more log entry for each publication that omits a file, of a few bytes for each run of omitted files. The catalog drops it at the seal.

| Other option | Why not |
|---|---|
| Inherit the other rank's content | The version would silently differ from this rank's directory |
| Skip no file with several holders | Pinned copies are holders too, so a dataset with a target would inherit nothing |
| Keep the omitted names on the node | A further file for adoption, orphans and cleaning to handle, and an old disk would lose it silently |

**Tests.** `skip_unchanged_alternates_conflicting_ranks.py`, `skip_unchanged_alternates_ranks_that_rewrite_all_files.py`, and two in `test_model_steps.py`.
